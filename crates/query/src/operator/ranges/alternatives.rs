//! Finds the pairs of a join that has no key, but one of several equalities must hold, as in `a = b OR c = d` and `a = ANY (b)`.
//!
//! Each alternative gives a row some values, and two rows are proposed if they share one.

use lg_types::{HashMap, Key, Result};
use lg_value::{Comparison, Expr, Kind, Type, Value, key};

use crate::plan::{Ids, expr};

/// Some test in it reads both rows. Otherwise its alternatives would pair many rows with many.
pub fn equates(condition: &Expr, ids: &[Ids; 2]) -> bool {
    match condition.kind {
        Kind::And | Kind::Or => condition.args.iter().any(|part| equates(part, ids)),
        _ => ids.iter().all(|side| expr::reads(condition, side)),
    }
}

/// For each alternative, an array of the left row and one of the right.
pub fn of(condition: &Expr, ids: &[Ids; 2]) -> Option<Vec<[Expr; 2]>> {
    let is_of = |side: usize, expr: &Expr| !expr::reads(expr, &ids[1 - side]);
    let listed =
        |item: &Expr| Expr::new(Kind::List, Type::Record([item.ty.clone()].into()), vec![item.clone()]);
    let pair = |a: Expr, b: Expr| {
        let sides = [[a.clone(), b.clone()], [b, a]].into_iter().find(|[a, b]| is_of(0, a) && is_of(1, b));
        sides.map(|sides| vec![sides])
    };
    let all =
        |parts: &[Expr]| Some(parts.iter().map(|part| of(part, ids)).collect::<Option<Vec<_>>>()?.concat());
    let truth = Expr::constant(true, Type::Bool);
    let passing = |side: usize| {
        let own = condition.conjuncts().into_iter().filter(|part| is_of(side, part));
        listed(&expr::only_if(expr::all(own.cloned().collect()), truth.clone()))
    };
    let is_one_sided = |part: &Expr| is_of(0, part) || is_of(1, part);
    match (&condition.kind, &condition.args[..]) {
        _ if condition.conjuncts().into_iter().all(is_one_sided) => Some(vec![[0, 1].map(passing)]),
        (Kind::Or, parts) => all(parts),
        (Kind::And, parts) => parts.iter().filter(|part| !is_one_sided(part)).find_map(|part| of(part, ids)),
        (Kind::Compare(Comparison::Eq), [a, b]) => pair(listed(a), listed(b)),
        (Kind::Quantified { op: Comparison::Eq, any: true }, [item, array]) => {
            pair(listed(item), array.clone())
        }
        (Kind::Call(function), [a, b]) if function.name() == "&&" && a.ty.element().is_some() => {
            pair(a.clone(), b.clone())
        }
        _ => None,
    }
}

/// For each alternative and value, the right rows that have it, in order.
pub struct Alternatives(HashMap<(usize, Key), Vec<u32>>);

/// `columns` has one for each alternative.
fn values(columns: &[Vec<Value>], row: usize) -> impl Iterator<Item = (usize, Key)> {
    columns.iter().enumerate().flat_map(move |(alternative, column)| {
        let items = column[row].as_array().unwrap_or_default().iter().filter(|item| !item.is_null());
        items.map(move |item| (alternative, key::encode([item])))
    })
}

impl Alternatives {
    pub fn new(right: &[Vec<Value>]) -> Result<Alternatives> {
        let mut rows = HashMap::<_, Vec<u32>>::default();
        for row in 0..right[0].len() {
            lg_memory::check()?;
            for value in values(right, row) {
                let known = rows.entry(value).or_default();
                known.extend(Some(row as u32).filter(|row| known.last() != Some(row)));
            }
        }
        Ok(Alternatives(rows))
    }

    /// As [`Tree::search`](super::Tree::search), with right rows for places.
    pub fn search(
        &self,
        left: &[Vec<Value>],
        row: usize,
        from: usize,
        most: usize,
        found: &mut Vec<u32>,
    ) -> Option<usize> {
        let mut partners = Vec::<u32>::new();
        for rows in values(left, row).filter_map(|value| self.0.get(&value)) {
            partners.extend(rows[rows.partition_point(|&own| (own as usize) < from)..].iter().take(most + 1));
        }
        partners.sort_unstable();
        partners.dedup();
        found.extend(partners.iter().take(most));
        partners.get(most).map(|&next| next as usize)
    }
}
