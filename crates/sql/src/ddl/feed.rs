//! What a change to the catalog means for feeds.
//!
//! A transaction that changes a table's shape also deletes the empty key, which no row has. Readers meet that *marker*
//! among the table's changes, at the very time of the commit.

use std::sync::Arc;
use std::time::Duration;

use lg_catalog::{Entry, Feed, Shape, Table};
use lg_types::{Key, Result, error};
use lg_value::{Type, Value};

use super::Draft;
use crate::feed::Note;
use crate::session::Session;

const LONGEST_RETENTION: Duration = Duration::from_secs(30 * 24 * 3600);

/// A reader that is more changes of shape behind than this fails.
const MAX_SHAPES: usize = 64;

/// Applies the option `keep_changes`.
pub(super) fn set_retention(table: &mut Table, value: Option<&str>) -> Result<()> {
    let parse = |text| match Value::parse(text, &Type::Interval, &Default::default()) {
        Ok(Value::Interval(time))
            if let Ok(seconds @ 1..) = u64::try_from(time.span() / 1_000_000)
                && seconds <= LONGEST_RETENTION.as_secs() =>
        {
            Ok(Feed { retention: Duration::from_secs(seconds), ..Feed::default() })
        }
        _ => Err(error!(INVALID_PARAMETER_VALUE, "invalid value for option \"keep_changes\": {text}")
            .with_detail("It takes an interval from 1 second to 30 days, such as '6 hours'.")),
    };
    table.feed = value.map(parse).transpose()?;
    table.imply_feed();
    Ok(())
}

pub(super) fn mark_new_shapes(session: &mut Session, draft: &mut Draft) -> Result<()> {
    let (base, current) = (draft.base.clone(), draft.current.clone());
    for edit in base.edits(&current) {
        let (old, new) = (edit.old.and_then(Entry::table), edit.new.and_then(Entry::table));
        // Only then does the transaction hold the whole table.
        let Some(new) = new.filter(|new| old.is_none_or(|old| old.version != new.version)) else { continue };
        let Some(&Feed { retention, is_implied, .. }) = new.feed.as_ref() else {
            // Its tablets may go on keeping changes, but later shapes get no markers. So readers must stop here.
            if let Some(old) = old.filter(|old| old.feed.is_some()) {
                session.txn.write(old.id, Key::default(), None)?;
            }
            continue;
        };
        let (steps, shape) = (draft.steps_of(new.oid, &session.txn), new.shape(&current));
        let is_published = !new.publications.is_empty();
        let note = if is_published { steps.note(new, &shape) } else { Note::default() };
        let (now, oldest_kept) = (session.node.host.clock.now(), session.node.host.ago(retention));
        let mut feed = Feed { retention, is_implied, since: new.version, past: Vec::new() };
        let before = match old.map(|old| (old.shape(&base), old)) {
            // A table that was copied while it kept no changes begins afresh.
            Some((before, old))
                if let Some(earlier) = &old.feed
                    && (new.materialized.is_some() || old.id == new.id || steps.lead_to(new.id)) =>
            {
                feed.past.extend(earlier.past.iter().skip_while(|(_, ended)| *ended < oldest_kept).cloned());
                Some(before)
            }
            Some((before, old)) if is_published && steps.lead_to(new.id) => {
                Some(Shape { since: old.version, ..before })
            }
            // Its readers need a shape in which to meet the note.
            _ => (note != Note::default())
                .then(|| Shape { since: new.version.wrapping_sub(1), ..shape.clone() }),
        };
        if let Some(old) =
            old.filter(|old| old.feed.is_some() && before.as_ref().is_none_or(|own| own.storage != old.id))
        {
            session.txn.write(old.id, Key::default(), None)?;
        }
        match before {
            Some(before) if note == Note::default() && before == (Shape { since: before.since, ..shape }) => {
                feed.since = before.since
            }
            Some(before) => {
                session.txn.write(before.storage, Key::default(), note.marker()?)?;
                feed.past.push((before, now));
                feed.past.drain(..feed.past.len().saturating_sub(MAX_SHAPES));
            }
            None => {}
        }
        Arc::make_mut(&mut draft.current).put(Table { feed: Some(feed), ..Table::clone(new) });
    }
    Ok(())
}
