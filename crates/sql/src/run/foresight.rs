//! Reads the rows that some entries of an index pointed to last time, in the same round as those entries
//! (journal/reads-by-index.md).
//!
//! Both are read at one snapshot, and the entries alone say which rows count. So a wrong hint costs only its requests.

use lg_query::shortcut::Walk;
use lg_types::{Key, Result, Span};
use lg_value::Unread;

use super::hints::{self, Listed};
use super::trial::Trial;
use super::walk::{Page, rows_of, unread};

/// Of one walk, from when it knows its spans until it has its first rows.
pub(super) struct Foresight {
    name: u64,
    table: lg_txn::Table,
    unread: Unread,
    hint: Option<Listed>,
    /// The hint's rows in key order, once they have been asked for.
    rows: Option<Result<Page>>,
}

impl Foresight {
    /// Those of the sorted `keys` that it has. Its failure counts only if it read no others.
    pub fn take_rows(&mut self, keys: &[Key]) -> Result<Page> {
        let counts = |key: &[u8]| keys.binary_search_by(|own| own[..].cmp(key)).is_ok();
        let mut rows = match self.rows.take() {
            Some(Ok(rows)) => rows,
            Some(Err(error)) if self.hint.iter().flat_map(Listed::keys).all(counts) => return Err(error),
            _ => Page::new(),
        };
        rows.retain(|(key, _)| counts(key));
        Ok(rows)
    }
}

impl Trial<'_> {
    /// For a walk that is about to read `each` list of spans. It keeps what has been read for that walk already.
    pub fn foresee(&mut self, walk: &Walk, each: &[Vec<Span>]) -> Option<Foresight> {
        let earlier = self.foresight.take();
        // Under a lease, reading the wrong row could fail the statement, or lease that row.
        let may_guess = self.session.txn.is_ordinary() && self.reads_twice(walk) && walk.distinct.is_none();
        let (index, table) = (walk.access.index.as_ref().filter(|_| may_guess)?, rows_of(&walk.table));
        let unread = unread(walk, table);
        let name = hints::hash((index.id, each, unread, walk.access.reverse, walk.enough.is_some()));
        earlier.filter(|own| (own.name, own.table, own.unread) == (name, table, unread)).or_else(|| {
            let hint = self.session.node.hints.listed(name);
            Some(Foresight { name, table, unread, hint, rows: None })
        })
    }

    /// To be run beside the read of the entries.
    pub fn read_foreseen<'f>(
        &self,
        foresight: &'f mut Option<Foresight>,
    ) -> impl Future<Output = ()> + use<'f> {
        let read = foresight.as_mut().filter(|own| own.rows.is_none()).and_then(|own| {
            let keys = own.hint.as_ref().filter(|hint| hint.was_useful())?.keys().map(Key::from).collect();
            let reading =
                lg_txn::Reading { snapshot: self.snapshot.clone(), unread: own.unread, ..Default::default() };
            Some((self.session.txn.read_ahead(own.table, keys, reading), &mut own.rows))
        });
        async {
            if let Some((read, rows)) = read {
                *rows = Some(read.await.map(Option::unwrap_or_default));
            }
        }
    }

    /// Its entries have turned out to point to these rows, which are in key order.
    pub fn learn(&self, Foresight { name, hint, .. }: Foresight, rows: &Page) {
        self.session.node.hints.note_listed(name, hint.as_ref(), rows);
    }
}
