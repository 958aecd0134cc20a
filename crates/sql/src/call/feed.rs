//! `leasegrid_feed`, which returns the next page of a change feed.

use std::collections::BTreeSet;
use std::time::Duration;

use lg_catalog::{Catalog, Entry, Oid, Privilege};
use lg_types::{Result, error};
use lg_value::Value;

use crate::feed::{Feed, followed};
use crate::session::Session;
use crate::syntax::relation_in_text;

/// The tables in a list such as `orders, "Order lines"`.
fn tables_in(catalog: &Catalog, list: &str) -> Vec<Result<Oid>> {
    let mut is_quoted = false;
    let names = list.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    names
        .map(|name| {
            let found =
                relation_in_text(catalog, &catalog.search, name.trim())?.own_entry().and_then(Entry::table);
            Ok(found.ok_or_else(|| error!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", name.trim()))?.oid)
        })
        .collect()
}

pub(super) async fn next_page(
    session: &mut Session,
    [tables, cursor, snapshot, wait, transient]: &[Value; 5],
) -> Result<Value> {
    let wait = match wait {
        Value::Interval(wait) => Duration::from_micros(wait.span().clamp(0, u64::MAX.into()) as u64),
        _ => Duration::ZERO,
    };
    session.venue.heavy().await;
    session.confirm_catalog().await?;
    let lacks_one = |list| tables_in(&session.searched_catalog(), list).iter().any(Result::is_err);
    if cursor.is_null() && tables.as_str().is_some_and(lacks_one) {
        // A copy that is still trusted may lack a new table.
        session.node.store.refresh().await?;
    }
    let (node, catalog) =
        (session.node.clone(), session.node.store.known().catalog.searched_by(session.search()));
    let check =
        |oid| catalog.check_privilege(&session.role, &followed(&catalog, oid)?.name, Privilege::Select);
    let named = tables.as_str().map(|list| tables_in(&catalog, list));
    let mut feed = match (cursor.as_str(), named) {
        (None, None) => return Err(error!(INVALID_PARAMETER_VALUE, "a feed needs tables or a cursor")),
        (None, Some(named)) => {
            let oids = Vec::from_iter(named.into_iter().collect::<Result<BTreeSet<_>>>()?);
            oids.iter().copied().try_for_each(check)?;
            Box::new(Feed::start(&node, &oids, *snapshot == Value::Bool(true)).await?)
        }
        (Some(cursor), named) => {
            let feed = match session.feed.take().filter(|feed| feed.cursor == cursor) {
                Some(feed) => feed,
                None => Box::new(Feed::resume(&node, &catalog, cursor.parse()?)?),
            };
            feed.tables().try_for_each(check)?;
            // A name that leads nowhere may be one that a table of the feed had earlier.
            if named.into_iter().flatten().flatten().any(|oid| !feed.tables().any(|own| own == oid)) {
                return Err(error!(INVALID_PARAMETER_VALUE, "that cursor is from a feed of other tables"));
            }
            feed
        }
    };
    feed.shows_transient = *transient == Value::Bool(true);
    let page = feed.next_page(wait).await?;
    // The right may have been revoked during the wait.
    session.confirm_catalog().await?;
    let catalog = node.store.known().catalog.clone();
    for oid in feed.tables().filter(|&oid| catalog.entry(oid).is_some()) {
        catalog.check_privilege(&session.role, &followed(&catalog, oid)?.name, Privilege::Select)?;
    }
    session.feed = Some(feed);
    Ok(Value::Text(page))
}
