//! The `leasegrid` tables that come from the cluster map and from tablet owners.

use std::collections::BTreeMap;
use std::iter::repeat;

use lg_catalog::{Oid, Privilege};
use lg_tablet::protocol::{LeaseHolder, LeaseInfo, ListLeases};
use lg_types::cluster::TabletReport;
use lg_types::{KeyRange, Result, Span, SqlState, TableId, TabletId};
use lg_value::{Type, Value, key};

use super::holders::Holders;
use super::survey::label;
use super::{Viewer, int, millis, text};
use crate::activity::PEER_TIMEOUT;
use crate::run::Values;

pub const TABLETS: &str = "table_name text, id text, start_key text, end_key text, owner int4, sql_addr text, epoch int8, \
    open bool, stores _int4, bytes int8, requests_per_second float8, trouble text";
/// The last three, for which the leader must ask every node.
pub const REPORTED_COLUMNS: &[usize] = &[9, 10, 11];

pub const LEASES: &str = "table_name text, key text, end_key text, mode text, token int8, granted bool, kind text, role text, \
    request_id text, gateway int4, ttl_ms float8, expires_in_ms float8, pid int4";

/// One tablet's answer must fit in a message.
const MAX_LEASES: u32 = 200_000;

/// Its `key` and `end_key`.
pub(super) fn bounds(span: &Span, types: &[&Type]) -> [Value; 2] {
    let end =
        if let Span::Range(range) = span { Some(range.end.as_deref().unwrap_or_default()) } else { None };
    [Some(&**span.start()), end].map(|key| key.map(|key| key::display_as(key, types)).into())
}

pub(super) fn kind(holder: &LeaseHolder) -> &'static str {
    if let LeaseHolder::Txn(_) = holder { "transaction" } else { "explicit" }
}

impl Viewer {
    /// Whether the schema is in the session's database, or in one that its role may connect to.
    fn may_reach(&self, schema: Oid) -> bool {
        let database =
            self.catalog.schema_numbered(schema).and_then(|own| self.catalog.entry(own.database)?.access());
        !self.catalog.hides(schema)
            || database.is_some_and(|own| self.catalog.allows(&self.facts.role, own, Privilege::Connect))
    }

    /// The name of each table and index, whether this role may see its keys, and their types.
    pub(super) fn storage(&self) -> BTreeMap<TableId, (String, bool, Vec<&Type>)> {
        let mut all = BTreeMap::from([(
            TableId::CATALOG,
            (label(&self.catalog, TableId::CATALOG), self.facts.superuser, Vec::new()),
        )]);
        for table in self.catalog.entries().filter_map(|entry| entry.table()) {
            let readable = self.may_reach(table.name.schema)
                && self.catalog.check_privilege(&self.facts.role, &table.name, Privilege::Select).is_ok();
            let types = Vec::from_iter(table.key.iter().map(|&at| &table.columns[at].ty));
            all.insert(table.id, (label(&self.catalog, table.id), readable, types));
            for index in &table.indexes {
                all.insert(
                    index.id,
                    (
                        label(&self.catalog, index.id),
                        readable,
                        index.keys.iter().map(|key| key.ty(table)).collect(),
                    ),
                );
            }
        }
        all
    }

    pub(super) async fn nodes(&self) -> Vec<Values> {
        let is_current = self.node.control.refresh().await.is_ok();
        let (map, mut owned) = (self.node.control.map(), BTreeMap::<_, usize>::new());
        map.tablets().for_each(|tablet| *owned.entry(tablet.owner.node).or_default() += 1);
        let rows = map.nodes.values().map(|node| {
            let words = [
                node.state.as_shown(is_current),
                &node.machine,
                &node.sql_addr,
                &node.peer_addr,
                &node.http_addr,
            ]
            .map(text);
            let facts =
                [Value::Bool(map.voters.contains(&node.id)), int(owned.get(&node.id).copied().unwrap_or(0))];
            let release = map.releases.get(&node.id).map_or(Value::Null, |release| text(&release.name));
            let later = [release, int(map.active), map.zone(node.id).map_or(Value::Null, text)];
            [int(node.id.0)].into_iter().chain(words).chain(facts).chain(later).collect()
        });
        rows.collect()
    }

    pub(super) async fn health(&self) -> Result<Vec<Values>> {
        let (problems, notes) = match self.node.control.health().await {
            Ok(health) => (health.problems, health.notes),
            Err(_) => (vec![self.node.control.diagnose().await], Vec::new()),
        };
        let notes = notes.into_iter().chain(crate::Archiving::note(&self.node.gateway).await);
        let (problems, notes) = (repeat("problem").zip(problems), repeat("note").zip(notes));
        Ok(problems.chain(notes).map(|(kind, message)| vec![text(kind), text(message)]).collect())
    }

    /// Routes are known even while the voters, who have the sizes and loads, are not reachable.
    pub(super) async fn tablets(&self) -> Vec<Values> {
        let reports = tokio::time::timeout(PEER_TIMEOUT, self.node.control.reports())
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or_default();
        self.tablets_with(&reports)
    }

    /// The tablets without their owners' reports.
    pub(super) async fn routes(&self) -> Vec<Values> {
        let _ = tokio::time::timeout(PEER_TIMEOUT, self.node.control.refresh()).await;
        self.tablets_with(&BTreeMap::new())
    }

    fn tablets_with(&self, reports: &BTreeMap<TabletId, TabletReport>) -> Vec<Values> {
        let (map, storage) = (self.node.control.map(), self.storage());
        let rows = map.tablets().filter_map(|tablet| {
            let (&(ref name, readable, ref types), report) =
                (storage.get(&tablet.table)?, reports.get(&tablet.id));
            let bound = |key: Option<&[u8]>| {
                key.filter(|key| readable && !key.is_empty())
                    .map_or(Value::Null, |key| text(key::display_as(key, types)))
            };
            Some(vec![
                text(name),
                text(tablet.id),
                bound(Some(&tablet.range.start)),
                bound(tablet.range.end.as_deref()),
                int(tablet.owner.node.0),
                map.nodes.get(&tablet.owner.node).map_or(Value::Null, |owner| text(&owner.sql_addr)),
                int(tablet.epoch.0),
                Value::Bool(tablet.is_open()),
                Value::Array(tablet.group.iter().map(|node| int(node.0)).collect()),
                report.map_or(Value::Null, |report| int(report.bytes)),
                report.map_or(Value::Null, |report| Value::Float(report.requests_per_second.into())),
                report.and_then(|report| report.trouble.as_ref()).map_or(Value::Null, text),
            ])
        });
        rows.collect()
    }

    /// Holders and waiters, in the tables that this role may read.
    pub(super) async fn leases(&self) -> Result<Vec<Values>> {
        let mut rows = Vec::new();
        for (id, (name, _, types)) in self.storage().into_iter().filter(|(_, (_, readable, _))| *readable) {
            let list = |_: &KeyRange| ListLeases { limit: MAX_LEASES };
            let tablets =
                match self.node.gateway.ask_each(lg_txn::Table::system(id), &KeyRange::default(), list).await
                {
                    Err(dropped) if dropped.state == SqlState::STALE_PLAN => continue,
                    tablets => tablets?,
                };
            let ids = tablets.iter().flatten().map(|lease| lease.holder.id()).collect();
            let holders = Holders::find(&self.node, ids).await;
            for LeaseInfo { span, mode, token, holder, expires_in } in tablets.into_iter().flatten() {
                let (request, ttl) = match &holder {
                    LeaseHolder::Txn(_) => (None, Value::Null),
                    LeaseHolder::Explicit { name, ttl, .. } => (name.clone(), millis(*ttl)),
                };
                let [key, end] = bounds(&span, &types);
                rows.push(vec![
                    text(&name),
                    key,
                    end,
                    text(mode.name()),
                    token.map_or(Value::Null, |token| int(token.0)),
                    token.is_some().into(),
                    text(kind(&holder)),
                    holders.role(&holder),
                    request.into(),
                    int(holder.id().issuer().0),
                    ttl,
                    expires_in.map_or(Value::Null, millis),
                    holders.pid(&holder).into(),
                ]);
            }
        }
        Ok(rows)
    }
}
