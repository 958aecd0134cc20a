//! The ways to look a scan's rows up that are worth considering, and the order that each gives.

use std::sync::Arc;

use lg_catalog::Table;
use lg_types::TableId;
use lg_value::{Expr, Kind};

use super::implication::Facts;
use super::paths::{Keys, Paths};

use super::{Access, BoundIndex, Id, Ids, Names, Scan, SortKey, expr, sorts_alike};

/// The most lookups that one `OR` is split into.
const MAX_SPLIT: usize = 16;
/// A column that a scan does not read is known by this plus its position.
const UNREAD: Id = Id::MAX / 2;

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
    facts: Facts<'a>,
}

/// Conditions of which a row passes any just if it passes `condition`.
fn alternatives(condition: &Expr, own: &Ids) -> Vec<Expr> {
    match (&condition.kind, &condition.args[..]) {
        (Kind::Or, sides) => sides.iter().flat_map(|side| alternatives(side, own)).collect(),
        (Kind::Not, [Expr { kind: Kind::And, args, .. }]) => args.iter().cloned().map(expr::not).collect(),
        // `$1 IN (sender, recipient)`
        (&Kind::Quantified { op, any: true }, [value, list])
            if list.kind == Kind::List && expr::reads(list, own) =>
        {
            list.args.iter().map(|item| expr::compare(op, value.clone(), item.clone())).collect()
        }
        _ => vec![condition.clone()],
    }
}

impl Known<'_> {
    /// `None` if the index may lack some of the rows.
    fn access(&self, index: Option<&Arc<BoundIndex>>, multiplies: bool) -> Option<Access> {
        index.is_none_or(|own| !own.is_mutable).then_some(())?;
        let Facts { conditions, own } = self.facts;
        let predicate = index.and_then(|own| own.predicate.as_ref()).map(|own| self.scan.numbered(own));
        let provisos = predicate.as_ref().map_or(Some(Vec::new()), |own| self.facts.prove(own))?;
        let (mut parts, is_unique) =
            (self.scan.parts(self.table, index), index.is_none_or(|own| own.is_unique));
        let ties = parts.len();
        if !is_unique {
            parts.extend(self.scan.parts(self.table, None));
        }
        let Paths { all: paths, unserved } =
            Keys { parts: &parts, ties, own, is_unique, multiplies }.paths(conditions);
        let listed = predicate.as_ref().map(Expr::conjuncts);
        let is_implied = |place: usize| {
            let proof =
                listed.as_ref().and_then(|listed| Facts { conditions: listed, own }.prove(conditions[place]));
            proof.is_some_and(|provisos| provisos.is_empty())
        };
        Some(Access {
            index: index.cloned(),
            paths,
            provisos,
            abbreviates_zone: index.is_some_and(|own| own.exprs().any(Expr::may_abbreviate_zone)),
            multiplies,
            exact: unserved.into_iter().all(is_implied),
            covers: index.is_some_and(|index| self.scan.is_covered_by(index)),
            reverse: false,
        })
    }

    fn is_never_null(&self, part: &Expr) -> bool {
        let column = self.scan.columns.iter().find(|(own, _)| Some(own.id) == expr::as_column(part));
        column.is_some_and(|(_, at)| self.table.columns[*at].not_null) || self.facts.reject_null(part)
    }

    /// How many of `order` the rows follow if they come sorted by `parts`, and whether they must be read backwards.
    fn follows(&self, parts: &[SortKey], order: &[SortKey]) -> (usize, Option<bool>) {
        let is_fixed = |key: &SortKey| self.facts.fixing(&key.expr).is_some();
        let are_alike = |a: &SortKey, b: &SortKey| sorts_alike(&a.expr, &b.expr);
        let (mut given, mut reverse) = (parts.iter().filter(|own| !is_fixed(own)).peekable(), None);
        for (place, key) in order.iter().enumerate() {
            // No two rows agree in all of `parts`.
            let Some(next) = given.peek() else { break };
            let backwards = key.descending != next.descending;
            if are_alike(next, key)
                && ((key.nulls_first != next.nulls_first) == backwards || self.is_never_null(&next.expr))
                && reverse.is_none_or(|reverse| reverse == backwards)
            {
                reverse = Some(backwards);
                given.next();
            } else if !is_fixed(key) && !order[..place].iter().any(|earlier| are_alike(earlier, key)) {
                return (place, reverse);
            }
        }
        (order.len(), reverse)
    }

    fn candidate(&self, mut access: Access, order: &[SortKey]) -> Candidate {
        if order.is_empty() || access.is_one_key() {
            return Candidate { access, sorted: order.len(), directed: false, apart: false };
        }
        // An index's equal entries are sorted by their rows' keys.
        let (mut parts, mut ties) =
            (self.scan.parts(self.table, access.index.as_ref()), self.scan.parts(self.table, None));
        ties.retain(|tie| parts.iter().all(|own| own.expr != tie.expr));
        parts.extend(ties);
        let ((mut sorted, mut reverse), mut apart) = (self.follows(&parts, order), false);
        for fixed in 1..=access.fixed_in_span() {
            let in_span = self.follows(&parts[fixed..], order);
            if in_span.0 > sorted && in_span.1.is_some() {
                ((sorted, reverse), apart) = (in_span, true);
            }
        }
        access.reverse = reverse == Some(true);
        Candidate { access, sorted, directed: reverse.is_some(), apart }
    }
}

impl Candidate {
    /// Whether `other` can never read fewer rows.
    fn beats(&self, other: &Candidate) -> bool {
        let sorts_as_well = !other.directed || (self.sorted, !self.apart) >= (other.sorted, !other.apart);
        self.access.is_sure()
            && (self.access.is_one_key() || self.access.narrows_as_much_as(&other.access) && sorts_as_well)
    }
}

impl Scan {
    pub fn ids(&self) -> Ids {
        self.columns.iter().map(|(column, _)| column.id).collect()
    }

    pub fn is_covered_by(&self, index: &BoundIndex) -> bool {
        self.columns.iter().all(|(_, position)| index.covers(*position))
    }

    /// With its own columns in place of the table's positions.
    fn numbered(&self, positioned: &Expr) -> Expr {
        let mut numbered = positioned.clone();
        numbered.rewrite(&mut |part| {
            if let Kind::Column(place) = &mut part.kind {
                let own = self.columns.iter().find(|(_, position)| position == place);
                *place = own.map_or(UNREAD + *place, |(column, _)| column.id);
            }
        });
        numbered
    }

    /// What the index is sorted by, or else the table.
    pub fn parts(&self, table: &Table, index: Option<&Arc<BoundIndex>>) -> Vec<SortKey> {
        let of_index = |key: &SortKey| SortKey { expr: self.numbered(&key.expr), ..*key };
        let of_table =
            |&at: &usize| of_index(&SortKey::ascending(Expr::column(at, table.columns[at].ty.clone())));
        index.map_or_else(
            || table.key.iter().map(of_table).collect(),
            |own| own.keys.iter().map(of_index).collect(),
        )
    }

    /// Makes it read the columns of these [`Scan::parts`] too.
    pub fn read_for(&mut self, parts: &[SortKey], table: &Table, names: &mut Names) {
        for position in
            expr::ids(parts.iter().map(|part| &part.expr)).iter().filter_map(|id| id.checked_sub(UNREAD))
        {
            self.columns.push((names.column("", table.columns[position].ty.clone()), position));
        }
    }

    fn with_known<T>(&self, table: &Table, work: impl FnOnce(Known) -> T) -> T {
        let (conditions, mut own) =
            (Vec::from_iter(self.filter.iter().flat_map(Expr::conjuncts)), self.ids());
        for predicate in self.indexes.iter().filter_map(|index| index.predicate.as_ref()) {
            own.extend(expr::ids([&self.numbered(predicate)]));
        }
        work(Known { scan: self, table, facts: Facts { conditions: &conditions, own: &own } })
    }

    /// The way along the table's own key, which is the only one that workers can take.
    pub fn by_key(&self, table: &Table) -> Access {
        self.with_known(table, |known| known.access(None, false)).expect("a table has all its rows")
    }

    /// The way along one index, if that has the rows, or else along the table's key.
    pub fn through(
        &self,
        table: &Table,
        index: Option<&Arc<BoundIndex>>,
        order: &[SortKey],
    ) -> Option<Candidate> {
        self.with_known(table, |known| Some(known.candidate(known.access(index, false)?, order)))
    }

    /// The likeliest first. Which is really best depends on the data and the parameters.
    pub fn candidates(&self, table: &Table, order: &[SortKey], unreadable: &[TableId]) -> Vec<Candidate> {
        let indexes = self.indexes.iter().filter(|index| !unreadable.contains(&index.id));
        let mut all = Vec::new();
        self.with_known(table, |known| {
            for access in
                [None].into_iter().chain(indexes.map(Some)).filter_map(|index| known.access(index, false))
            {
                let is_coarse = access.paths.iter().any(|path| path.is_coarse);
                let finer = is_coarse.then(|| known.access(access.index.as_ref(), true)).flatten();
                all.extend(finer.into_iter().chain([access]).map(|access| known.candidate(access, order)));
            }
        });
        let reads_twice = |own: &Candidate| own.access.index.is_some() && !own.access.covers;
        all.sort_by(|a, b| {
            a.access
                .likely_rows()
                .total_cmp(&b.access.likely_rows())
                .then(reads_twice(a).cmp(&reads_twice(b)))
        });
        let mut kept: Vec<Candidate> = Vec::new();
        for next in all {
            if !kept.iter().any(|earlier| earlier.beats(&next)) {
                kept.retain(|earlier| !next.beats(earlier));
                kept.push(next);
            }
        }
        kept
    }

    /// For each of its conditions that is an `OR`, scans that between them give each of its rows once. Sides that
    /// read the same columns share a scan.
    pub fn splits(&self) -> impl Iterator<Item = Vec<Scan>> {
        let split = |(at, condition): (usize, &Expr)| {
            let (own, mut groups) = (self.ids(), Vec::<(Ids, Vec<Expr>)>::new());
            for side in alternatives(condition, &own) {
                let read = &expr::ids([&side]) & &own;
                match groups.iter().position(|(columns, _)| *columns == read) {
                    Some(group) => groups[group].1.push(side),
                    None if groups.len() == MAX_SPLIT => return None,
                    None => groups.push((read, vec![side])),
                }
            }
            groups.get(1)?;
            let (mut others, mut scans) = ([&self.filter[..at], &self.filter[at + 1..]].concat(), Vec::new());
            for side in groups.into_iter().map(|(_, sides)| expr::any(sides)) {
                let filter = side.conjuncts().into_iter().chain(&others).cloned().collect();
                scans.push(Scan { filter, ..self.clone() });
                let otherwise = Expr::constant(false, side.ty.clone());
                others.push(expr::not(expr::test(Kind::Coalesce, vec![side, otherwise])));
            }
            Some(scans)
        };
        self.filter.iter().enumerate().filter_map(split)
    }
}
