//! Hands a query to the engine, with a snapshot that follows the transaction's rules.

use std::sync::Arc;

use lg_catalog::Table;
use lg_query::{Prepared, Query, Request, Rows};
use lg_rows::ScanPart;
use lg_tablet::protocol::PlanScan;
use lg_txn::Gateway;
use lg_types::{HashMap, Key, KeyRange, Result, TableId};
use lg_value::{Row, Value};

use super::{Arguments, Count, Output};
use crate::plan::{Body, Plan, Select, Source};
use crate::session::Session;

struct Seen {
    gateway: Arc<Gateway>,
    snapshot: lg_txn::Snapshot,
    tables: HashMap<TableId, (lg_txn::Table, Writes)>,
}

type Writes = Vec<(Key, Option<Row>)>;

#[async_trait::async_trait]
impl lg_query::Snapshot for Seen {
    async fn plan_scan(&self, table: &Table, range: &KeyRange) -> Result<Vec<ScanPart>> {
        let planned = lg_txn::Table::new(table.id, table.version);
        let saved = self.tables.get(&table.id).map_or(planned, |(saved, _)| *saved);
        let plan = |part: &KeyRange| PlanScan { ranges: vec![part.clone()], at: self.snapshot.at() };
        Ok(self.gateway.ask_each(saved, range, plan).await?.into_iter().flatten().collect())
    }

    fn unsaved_writes(&self, table: TableId) -> Writes {
        self.tables.get(&table).map_or_else(Vec::new, |(_, writes)| writes.clone())
    }
}

impl Session {
    pub(super) async fn start_query(
        &mut self,
        prepared: &Arc<Prepared>,
        arguments: &Arguments,
    ) -> Result<Rows> {
        let (query, seen) = self.plan_query(prepared, arguments).await?;
        Ok(self.node.engine.run(query, seen))
    }

    async fn plan_query(
        &mut self,
        prepared: &Arc<Prepared>,
        arguments: &Arguments,
    ) -> Result<(Query, Arc<Seen>)> {
        let mut system = self.system();
        system.staged.clone_from(&arguments.tables);
        let request = Request {
            params: arguments.params.clone(),
            context: arguments.context,
            system: Arc::new(system),
            workers: self.settings.workers,
            text: self.activity.statement(),
            role: self.role.to_string(),
        };
        let query = self.node.engine.plan(prepared, request).await?;
        let storage = |(table, range): &(Arc<Table>, KeyRange)| {
            (lg_txn::Table::new(table.id, table.version), range.clone())
        };
        let reads: Vec<_> = query.reads().iter().map(storage).collect();
        let (snapshot, mut tables) = (self.txn.snapshot(&reads).await?, HashMap::default());
        self.venue.heavy_if(self.txn.holds_leases()).await;
        for (table, _) in reads {
            tables.insert(
                table.id,
                (self.txn.as_saved(table)?, self.txn.unsaved_writes(table.id, &KeyRange::default())),
            );
        }
        Ok((query, Arc::new(Seen { gateway: self.node.gateway.clone(), snapshot, tables })))
    }

    pub async fn explain(&mut self, plan: &Plan, analyze: bool, arguments: &Arguments) -> Result<Output> {
        let (mut lines, source) = match &plan.body {
            Body::Select(select) => {
                (Vec::from_iter(select.lock.map(|_| "Lease rows".to_owned())), &select.source)
            }
            Body::Insert(insert) => (vec![describe_write("INSERT", &insert.writing)], &insert.source.source),
            Body::Modify(modify) => (vec![describe_write(modify.command(), &modify.writing)], &modify.source),
        };
        let all_in_engine = plan.subplans.is_empty()
            && matches!(&plan.body, Body::Select(select) if matches!(**select, Select { output: None, .. }));
        let query = match source {
            Source::Query(query) => Some(query),
            Source::Search(search) => Some(&search.query),
            Source::Lookup(lookup) => {
                let table = &lookup.stored.table;
                let through = lookup.index.map_or(table.key_name(), |index| &table.indexes[index].name);
                let filtered = if lookup.filter.is_some() { ", then filter" } else { "" };
                lines.push(format!(
                    "Lookup on {} using {through}: {}{filtered}",
                    table.name,
                    lookup.reach().name()
                ));
                None
            }
            Source::Unit => {
                lines.push("Result".into());
                None
            }
        };
        if let Some(query) = query.filter(|_| plan.subplans.is_empty()) {
            let (query, seen) = self.plan_query(query, arguments).await?;
            lines.extend(self.node.engine.explain(query, seen, analyze && all_in_engine).await?);
        }
        if analyze && !all_in_engine {
            let started = std::time::Instant::now();
            let mut output = self.run(plan, arguments).await?;
            self.drain(&mut output).await?;
            let rows = if let Count::Affected(rows) = output.count { rows } else { output.rows.len() as u64 };
            lines.push(format!(
                "Execution Time: {:.3} ms, {rows} rows",
                started.elapsed().as_secs_f64() * 1e3
            ));
        }
        Ok(Output::rows(
            "EXPLAIN",
            Count::None,
            lines.into_iter().map(|line| vec![Value::Text(line)]).collect(),
        ))
    }
}

fn describe_write(command: &str, writing: &crate::plan::Writing) -> String {
    let at_owner = if writing.at_owner.is_some() {
        " (outside a transaction: one request to the row's owner)"
    } else {
        ""
    };
    format!("{command} on {}{at_owner}", writing.stored.table.name)
}
