//! `GROUP BY`, and the rule that later expressions see only keys and aggregates.

use lg_syntax::ast;
use lg_types::{Result, error};
use lg_value::{Expr, Type};

use super::select::{Output, Source, ordinal};
use super::{Binder, Clause, find_unqualified};
use crate::plan::{Column, Ids, Names, Op, Plan, expr};

/// Each set reads the input again.
const MAX_GROUPING_SETS: usize = 64;

/// The keys of each grouping set. A plain `GROUP BY` has one.
type Sets = Vec<Vec<Expr>>;

impl Binder<'_> {
    pub(super) fn group_by(&mut self, items: &[ast::Grouping], outputs: &[Output]) -> Result<Option<Sets>> {
        let mut sets = vec![Vec::new()];
        for item in items {
            let choices =
                self.in_clause(Clause::Scalar("GROUP BY"), |binder| binder.group_item(item, outputs))?;
            within_limit(sets.len() * choices.len())?;
            sets = sets
                .iter()
                .flat_map(|set| choices.iter().map(|choice| [&set[..], choice].concat()))
                .collect();
        }
        Ok((!items.is_empty()).then_some(sets))
    }

    fn group_item(&mut self, item: &ast::Grouping, outputs: &[Output]) -> Result<Sets> {
        let mut keys = |items: &[ast::Expr]| {
            items.iter().map(|item| self.group_key(item, outputs)).collect::<Result<Vec<_>>>()
        };
        Ok(match item {
            ast::Grouping::Keys(items) => vec![keys(items)?],
            ast::Grouping::Rollup(lists) => {
                let lists = lists.iter().map(|list| keys(list)).collect::<Result<Sets>>()?;
                (0..=lists.len()).rev().map(|count| lists[..count].concat()).collect()
            }
            ast::Grouping::Cube(lists) => {
                let lists = lists.iter().map(|list| keys(list)).collect::<Result<Sets>>()?;
                let count = within_limit(2usize.saturating_pow(lists.len() as u32))?;
                let chosen = |mask: usize| (0..lists.len()).filter(move |bit| mask >> bit & 1 == 0);
                (0..count).map(|mask| chosen(mask).flat_map(|bit| lists[bit].clone()).collect()).collect()
            }
            ast::Grouping::Sets(items) => {
                let mut sets = Vec::new();
                for item in items {
                    sets.extend(self.group_item(item, outputs)?);
                    within_limit(sets.len())?;
                }
                sets
            }
        })
    }

    /// A bare name is a column of `FROM` if there is one, and otherwise an output.
    fn group_key(&mut self, item: &ast::Expr, outputs: &[Output]) -> Result<Expr> {
        let output = match item {
            ast::Expr::Column(name)
                if let Some(name) = name.bare()
                    && find_unqualified(&self.level().fields, name)?.is_none() =>
            {
                outputs.iter().position(|output| output.name == name)
            }
            _ => ordinal(item, "GROUP BY", outputs.len())?,
        };
        let written = match output.map(|index| &outputs[index].source) {
            Some(Source::Field(expr)) => return Ok(expr.clone()),
            Some(Source::Written(written)) => written,
            None => item,
        };
        let key = self.typed(written)?;
        if !key.is_stable() {
            self.level().grouped.push((written.clone(), key.clone()));
        }
        Ok(key)
    }

    /// Groups `input`, and rewrites all that comes `later` to read the keys.
    pub(super) fn group(&mut self, input: Plan, mut sets: Sets, later: Vec<&mut Expr>) -> Result<Plan> {
        let ungrouped = input.ids();
        let level = self.levels.last_mut().expect("a SELECT has a level");
        for (key, columns) in &level.keys {
            let has = |set: &[Expr], id| set.iter().any(|expr| expr::as_column(expr) == Some(id));
            if sets.iter().all(|set| key.iter().all(|&id| has(set, id))) {
                let used = used_ids(level, &later);
                let determined = columns.iter().filter(|column| used.contains(&column.id));
                if let Some(notes) = &mut self.notes
                    && determined.clone().any(|column| !sets.iter().all(|set| has(set, column.id)))
                {
                    notes.grouped_by_key(key[0]);
                }
                sets.iter_mut().for_each(|set| set.extend(determined.clone().map(Column::expr)));
            }
        }
        let mut keys: Vec<(Column, Expr)> = Vec::new();
        for key in sets.iter().flatten() {
            if !keys.iter().any(|(_, known)| known == key) {
                let own = expr::as_column(key).filter(|id| ungrouped.contains(id));
                let column = own.map(|id| Column { id, ty: key.ty.clone() });
                keys.push((column.unwrap_or_else(|| self.names.column("key", key.ty.clone())), key.clone()));
            }
        }

        let mut outcome = Ok(());
        let mut rewrite =
            |expr: &mut Expr| outcome = outcome.clone().and(regroup(expr, &keys, &ungrouped, &self.names));
        later.into_iter().for_each(&mut rewrite);
        level.subqueries.iter_mut().for_each(|(_, plan)| plan.each_expr(&mut rewrite));
        level.stages.iter_mut().flat_map(Op::exprs_mut).for_each(&mut rewrite);
        outcome?;

        let (calls, groupings) =
            (std::mem::take(&mut level.aggregates), std::mem::take(&mut level.groupings));
        if groupings.iter().flat_map(|(_, args)| args).any(|arg| !keys.iter().any(|(_, key)| key == arg)) {
            return Err(error!(GROUPING_ERROR, "arguments to GROUPING must be grouping expressions"));
        }
        let input =
            level.early_subqueries.drain(..).fold(input, |plan, (kind, inner)| plan.apply(kind, inner));
        let branch = |set: &Vec<Expr>| {
            let (present, absent): (Vec<_>, Vec<_>) =
                keys.iter().cloned().partition(|(_, key)| set.contains(key));
            let nulls = absent.into_iter().map(|(column, key)| (column, expr::null(key.ty)));
            let bits =
                |args: &[Expr]| args.iter().fold(0i64, |bits, arg| bits << 1 | i64::from(!set.contains(arg)));
            let masks = groupings
                .iter()
                .map(|(column, args)| (column.clone(), Expr::constant(bits(args), Type::Int4)));
            input.clone().aggregate(present, calls.clone()).compute(nulls.chain(masks).collect())
        };
        let mut branches: Vec<Plan> = sets.iter().map(branch).collect();
        if branches.len() == 1 {
            return Ok(branches.remove(0));
        }
        self.count_relation(branches.len() * input.nodes().len() / 4)?;
        let columns = branches[0].columns();
        let sources = vec![columns.iter().map(Column::expr).collect(); branches.len()];
        Ok(Plan::new(Op::Union { columns, sources }, branches))
    }
}

fn within_limit(sets: usize) -> Result<usize> {
    if sets > MAX_GROUPING_SETS {
        return Err(error!(STATEMENT_TOO_COMPLEX, "too many grouping sets (maximum {MAX_GROUPING_SETS})"));
    }
    Ok(sets)
}

/// The columns that are read after grouping.
fn used_ids(level: &super::Level, later: &[&mut Expr]) -> Ids {
    let mut used = expr::ids(later.iter().map(|expr| &**expr).chain(level.stages.iter().flat_map(Op::exprs)));
    used.extend(level.subqueries.iter().flat_map(|(_, plan)| plan.outer_ids()));
    used
}

fn regroup(expr: &mut Expr, keys: &[(Column, Expr)], ungrouped: &Ids, names: &Names) -> Result<()> {
    if let Some((column, _)) = keys.iter().find(|(_, key)| key == expr && !key.is_stable()) {
        *expr = column.expr();
        return Ok(());
    }
    if let Some(id) = expr::as_column(expr).filter(|id| ungrouped.contains(id)) {
        return Err(error!(
            GROUPING_ERROR,
            "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
            names.name(id)
        ));
    }
    expr.args.iter_mut().try_for_each(|arg| regroup(arg, keys, ungrouped, names))
}
