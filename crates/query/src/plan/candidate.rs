//! The ways to look a scan's rows up that are worth considering, and the order that each gives.

use lg_catalog::Table;
use lg_types::TableId;
use lg_value::Expr;

use super::access::alternatives;
use super::test::{Form, Test};
use super::{Access, Ids, Reach, Scan, SortKey, expr};

#[derive(Clone, Debug)]
pub struct Candidate {
    pub access: Access,
    /// Its rows come sorted by this many of the keys that were asked for.
    pub sorted: usize,
    /// That order is owed to its direction, and not merely to columns that have one value.
    pub directed: bool,
    /// That order holds only within each span.
    pub apart: bool,
}

/// What a scan's conditions say of its columns.
struct Known<'a> {
    scan: &'a Scan,
    table: &'a Table,
    own: Ids,
}

fn key_columns(table: &Table, index: Option<usize>) -> &[usize] {
    index.map_or(&table.key, |position| &table.indexes[position].columns)
}

impl Known<'_> {
    fn any_test(&self, position: usize, wanted: impl Fn(&Test) -> bool) -> bool {
        let conditions = self.scan.filter.iter().flat_map(Expr::conjuncts);
        conditions.filter_map(|own| self.scan.test_of(position, own, &self.own)).any(|test| wanted(&test))
    }

    /// How many of `order` the rows follow if they come sorted by `columns`, and whether downwards.
    fn follows(&self, columns: &[usize], order: &[SortKey]) -> (usize, Option<bool>) {
        let is_fixed = |position: &usize| self.any_test(*position, Test::fixes);
        let (mut given, mut direction) = (columns.iter().filter(|own| !is_fixed(own)).peekable(), None);
        for (place, key) in order.iter().enumerate() {
            let column = self.scan.columns.iter().find(|(own, _)| Some(own.id) == expr::as_column(&key.expr));
            let keeps_nulls = |position: usize| {
                key.nulls_first == key.descending
                    || self.table.columns[position].not_null
                    || self.any_test(position, |test| test.form != Form::Null)
            };
            match (given.peek(), column) {
                // No two rows agree in all of `columns`.
                (None, _) => break,
                (_, Some((_, position))) if is_fixed(position) => {}
                (Some(&next), Some((_, position)))
                    if next == position
                        && keeps_nulls(*position)
                        && direction.is_none_or(|descending| descending == key.descending) =>
                {
                    direction = Some(key.descending);
                    given.next();
                }
                _ => return (place, direction),
            }
        }
        (order.len(), direction)
    }

    fn candidate(&self, index: Option<usize>, order: &[SortKey]) -> Candidate {
        let mut access = self.scan.through(self.table, index);
        // An index's equal entries are sorted by their rows' keys.
        let mut columns = key_columns(self.table, index).to_vec();
        let ties: Vec<_> = self.table.key.iter().filter(|own| !columns.contains(own)).collect();
        columns.extend(ties);
        let whole = if access.is_one_key() { (order.len(), None) } else { self.follows(&columns, order) };
        let in_span = self.follows(&columns[access.fixed_in_span()..], order);
        let apart = in_span.0 > whole.0 && in_span.1.is_some();
        let (sorted, direction) = if apart { in_span } else { whole };
        access.reverse = direction == Some(true);
        Candidate { access, sorted, directed: direction.is_some(), apart }
    }
}

impl Candidate {
    /// Whether `other` can never read fewer rows.
    fn beats(&self, other: &Candidate, table: &Table) -> bool {
        let [own, others] =
            [self, other].map(|each| each.access.tests(key_columns(table, each.access.index)));
        let narrows_as_much = other.access.reach() == Reach::Everything
            || own.zip(others).is_some_and(|(own, others)| others.iter().all(|test| own.contains(test)));
        let sorts_as_well = !other.directed || self.sorted >= other.sorted;
        self.access.is_one_key() || narrows_as_much && sorts_as_well
    }
}

impl Scan {
    /// The likeliest first. Which is really best depends on the data and the parameters.
    pub fn candidates(&self, table: &Table, order: &[SortKey], unreadable: &[TableId]) -> Vec<Candidate> {
        let known = Known { scan: self, table, own: self.ids() };
        let indexes = (0..table.indexes.len()).filter(|&at| !unreadable.contains(&table.indexes[at].id));
        let mut all: Vec<_> =
            [None].into_iter().chain(indexes.map(Some)).map(|index| known.candidate(index, order)).collect();
        all.sort_by(|a, b| a.access.likely_rows().total_cmp(&b.access.likely_rows()));
        let mut kept: Vec<Candidate> = Vec::new();
        for next in all {
            if !kept.iter().any(|earlier| earlier.beats(&next, table)) {
                kept.retain(|earlier| !next.beats(earlier, table));
                kept.push(next);
            }
        }
        kept
    }

    /// For each of its conditions that is an `OR`, scans that between them give each of its rows once.
    pub fn splits(&self) -> impl Iterator<Item = Vec<Scan>> {
        let split = |(at, condition): (usize, &Expr)| {
            let (mut others, mut scans) = ([&self.filter[..at], &self.filter[at + 1..]].concat(), Vec::new());
            for side in alternatives(condition) {
                let filter = side.conjuncts().into_iter().chain(&others).cloned().collect();
                scans.push(Scan { filter, ..self.clone() });
                let holds = vec![side.clone(), Expr::constant(false, side.ty.clone())];
                others.push(expr::not(expr::test(lg_value::Kind::Coalesce, holds)));
            }
            scans
        };
        let is_short = |(_, condition): &(usize, &Expr)| (2..=8).contains(&alternatives(condition).len());
        self.filter.iter().enumerate().filter(is_short).map(split)
    }
}
