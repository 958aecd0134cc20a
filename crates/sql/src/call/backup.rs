//! What only `leasegrid backup` and `restore` call.

use lg_tablet::protocol::PlanScan;
use lg_txn::{Isolation, Locking, Wait};
use lg_types::{Key, KeyRange, Mode, Result, Span, SqlState, Timestamp, error};
use lg_value::{Row, Type, Value, key};

use crate::session::Session;
use crate::store;

/// It sorts after the commits, so no sweep takes it.
fn first_backup_row(note: &str) -> (Key, Row) {
    let section = Value::Int(store::Section::Commits as i64);
    let values = [section, "since restored".into(), Value::Bytes(note.into()), Value::Null];
    (key::encode(&values[..store::DEFINITION]), Row::encode(&values))
}

pub(super) fn check_may_back_up(session: &Session) -> Result<()> {
    match session.catalog().is_superuser(&session.role) {
        true => Ok(()),
        false => Err(error!(INSUFFICIENT_PRIVILEGE, "only a superuser may back up or restore a cluster")),
    }
}

pub(super) fn cluster_id(session: &Session) -> Result<Value> {
    check_may_back_up(session)?;
    let id = session.node.control.map().cluster;
    Ok(id.ok_or_else(|| error!(CANNOT_CONNECT_NOW, "the cluster has no id yet"))?.to_string().into())
}

/// A number that changes whenever the cluster starts after a break. It is 0 until the first.
pub(super) fn era(session: &Session) -> Result<Value> {
    check_may_back_up(session)?;
    let era = session.node.control.map().eras.last().copied();
    // Version 1 of the map has only the cluster's id.
    Ok(era.map_or(Value::Null, |era| Value::Int(if era.after <= 1 { 0 } else { era.id as i64 })))
}

fn check_is_backup(session: &Session) -> Result<()> {
    check_may_back_up(session)?;
    if session.transaction.isolation() != Isolation::RepeatableRead || !session.transaction.read_only {
        return Err(error!(
            NOT_IN_PREREQUISITE_STATE,
            "a backup needs a read-only REPEATABLE READ transaction"
        ));
    }
    Ok(())
}

/// See [`lg_txn::Session::portable_snapshot`].
pub(super) async fn keep_snapshot(session: &mut Session, earlier: &Value) -> Result<Value> {
    check_is_backup(session)?;
    let earlier = if let Value::Int(at) = earlier { Some(Timestamp(*at as u64)) } else { None };
    let tables: Vec<_> = session.catalog().tables().map(|table| table.id).collect();
    Ok(Value::Int(session.txn.portable_snapshot(earlier, &tables).await?.0 as i64))
}

/// See [`lg_catalog::Catalog::label`].
fn labelled<'a>(catalog: &'a lg_catalog::Catalog, label: &str) -> Result<&'a lg_catalog::Table> {
    let name = if label.contains('.') {
        lg_syntax::qualified_name(label)?
    } else {
        lg_syntax::ast::Name::new(label)
    };
    Ok(catalog.table(&name.relation(catalog)?)?)
}

/// A text that changes whenever the table is emptied, replaced or altered.
pub(super) fn storage_of(session: &Session, name: &str) -> Result<Value> {
    check_may_back_up(session)?;
    labelled(&session.catalog(), name).map(|table| format!("{} {}", table.id.0, table.version).into())
}

/// Limits the transaction's scans of a whole table to about `bytes` from the stored key `start` on, and returns
/// the key at which they end.
pub(super) async fn scan_piece(session: &mut Session, name: &str, start: &str, bytes: i64) -> Result<Value> {
    check_is_backup(session)?;
    let table =
        labelled(&session.catalog(), name).map(|table| lg_txn::Table::new(table.id, table.version))?;
    let start = match Value::parse(start, &Type::Bytea, &Default::default())? {
        Value::Bytes(start) => Key::from(&start[..]),
        _ => Key::default(),
    };
    let end = session.node.control.map().tablet_at(table.id, &start).and_then(|own| own.range.end.clone());
    let (mut piece, at) = (KeyRange { start, end }, session.txn.transaction_snapshot().await?.at());
    let plan = |part: &KeyRange| PlanScan { ranges: vec![part.clone()], at };
    let parts = match session.node.gateway.ask_each(table, &piece, plan).await {
        Err(stale) if stale.state == SqlState::STALE_PLAN => {
            return Err(error!(SERIALIZATION_FAILURE, "the table was changed after the snapshot"));
        }
        parts => parts?,
    };
    let mut left = bytes;
    let is_last = |part: &lg_rows::ScanPart| {
        left = left.saturating_sub_unsigned(part.bytes);
        left <= 0
    };
    piece.end = parts.into_iter().flatten().find(is_last).map_or(piece.end, |last| last.range.end);
    let end = piece.end.as_deref().map_or(Value::Null, |end| Value::Bytes(end.into()));
    session.transaction.piece = Some((table.id, piece));
    Ok(end)
}

async fn first_backup_note(session: &Session) -> Result<Option<String>> {
    let row = session.node.gateway.session(&session.role).get(store::TABLE, first_backup_row("").0).await?;
    match row.map(|row| row.get(store::DEFINITION)).transpose()?.flatten() {
        Some(Value::Bytes(note)) => Ok(Some(lg_value::utf8(&note)?.into())),
        _ => Ok(None),
    }
}

pub(super) async fn has_backup(session: &Session) -> Result<bool> {
    Ok(first_backup_note(session).await?.is_some())
}

/// What the first backup noted, which is `note` if there was none. Without a note, it forgets that.
/// A read-only transaction only reads it.
pub(super) async fn first_backup(session: &mut Session, note: Option<&str>) -> Result<Value> {
    check_may_back_up(session)?;
    if session.transaction.read_only && note.is_none() {
        return first_backup_note(session).await.map(Value::from);
    }
    session.check_not_read_only("leasegrid_first_backup()")?;
    session.node.store.initialize().await?;
    let (key, row) = first_backup_row(note.unwrap_or_default());
    let mut apart = session.node.gateway.session(&session.role);
    let locking = Locking::new(Mode::Exclusive, Wait::Forever);
    let found = apart.lock(store::TABLE, vec![Span::Key(key.clone())], locking).await?.rows;
    if let (Some((_, row)), Some(_)) = (found.first(), note)
        && let Some(Value::Bytes(first)) = row.get(store::DEFINITION)?
    {
        return Ok(lg_value::utf8(&first)?.into());
    }
    apart.write(store::TABLE.id, key, note.map(|_| row))?;
    apart.commit().await.map(|()| note.into())
}

/// Ids up to now may be another cluster's, whose records of commits are not here.
pub(super) async fn forget_aborts(session: &mut Session) -> Result<()> {
    check_may_back_up(session)?;
    session.check_not_read_only("leasegrid_forget_aborts()")?;
    session.node.store.initialize().await?;
    let mut apart = session.node.gateway.session(&session.role);
    let spans = vec![Span::Key(store::restore_row(0).0)];
    apart.lock(store::TABLE, spans, Locking::without_rows(Mode::Exclusive)).await?;
    let (key, row) = store::restore_row(session.node.host.clock.now().0 as i64);
    apart.write(store::TABLE.id, key, Some(row))?;
    apart.commit().await
}
