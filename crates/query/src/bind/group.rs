//! `GROUP BY`, and the rule that later expressions see only keys and aggregates.

use lg_syntax::ast;
use lg_types::{Result, error};
use lg_value::{Comparison, Expr, Type};

use super::select::{Output, Source, check_equality, ordinal};
use super::{Binder, Clause, Field, Level, Notes, find_unqualified, steps};
use crate::plan::{Call, Column, Ids, JoinKind, Names, Op, Plan, Reduce, expr, zero_counts};

/// Each set takes a copy of every row.
const MAX_GROUPING_SETS: usize = 64;

/// The keys of each grouping set. A plain `GROUP BY` has one.
type Sets = Vec<Vec<Expr>>;

/// A `GROUP BY` clause while it is bound.
struct Keys<'o, 'q> {
    outputs: &'o mut [Output<'q>],
    /// Some set may lack a key, which is then NULL.
    has_sets: bool,
    /// The keys so far that are outputs, each with its place, and whether a name or number chose it.
    shown: Vec<((usize, bool), Expr)>,
}

impl Binder<'_> {
    pub(super) fn group_by(
        &mut self,
        items: &[ast::Grouping],
        outputs: &mut [Output],
    ) -> Result<Option<Sets>> {
        let has_sets = items.iter().any(|item| !matches!(item, ast::Grouping::Keys(_)));
        self.level().has_sets = has_sets;
        let (mut keys, mut sets) = (Keys { outputs, has_sets, shown: Vec::new() }, vec![Vec::new()]);
        for item in items {
            let choices =
                self.in_clause(Clause::Scalar("GROUP BY"), |binder| binder.group_item(item, &mut keys))?;
            within_limit(sets.len() * choices.len())?;
            sets = sets
                .iter()
                .flat_map(|set| choices.iter().map(|choice| [&set[..], choice].concat()))
                .collect();
        }
        if sets.len() > 1 {
            sets.iter().flatten().flat_map(|key| &key.args).for_each(|operand| self.add_stand_ins(operand));
        }
        Ok((!items.is_empty()).then_some(sets))
    }

    /// A set may have a column and lack a key that is computed from it. A subquery then sees the column, even where
    /// it repeats the key's expression. Its guard and the left side of its `IN`, which share its plan, see the key.
    fn add_stand_ins(&mut self, operand: &Expr) {
        operand.args.iter().for_each(|arg| self.add_stand_ins(arg));
        if let Some(id) = expr::as_column(operand)
            && self.level().stand_ins.iter().all(|(_, known)| known != operand)
        {
            let name = self.names.name(id).to_owned();
            let stand_in = self.names.column(&name, operand.ty.clone());
            self.stored.extend(self.stored.get(&id).map(|&domain| (stand_in.id, domain)));
            self.level().stand_ins.push((stand_in, operand.clone()));
        }
    }

    /// The value of `field`, which may belong to a query around this one.
    pub(super) fn as_seen_here(&self, field: &Field) -> Expr {
        self.require_to_read(field);
        let sees_groups =
            |level: &&Level| matches!(level.clause, Clause::Select | Clause::Having | Clause::WindowArgument);
        let around =
            || self.levels.iter().rev().skip(1).filter(sees_groups).flat_map(|level| &level.stand_ins);
        let mut value = field.expr.clone();
        expr::substitute(&mut value, |id| {
            around().find(|(_, own)| expr::as_column(own) == Some(id)).map(|(stand_in, _)| stand_in.expr())
        });
        value.collated(field.expr.collation)
    }

    /// The columns of the queries around this one.
    pub(super) fn outer_columns(&self) -> Ids {
        let around = || self.levels.iter().rev().skip(1);
        let mut ids = expr::ids(around().flat_map(|level| &level.fields).map(|field| &field.expr));
        ids.extend(around().flat_map(|level| &level.stand_ins).map(|(stand_in, _)| stand_in.id));
        ids
    }

    fn group_item(&mut self, item: &ast::Grouping, keys: &mut Keys) -> Result<Sets> {
        let mut bind = |lists: &[Vec<ast::Expr>]| -> Result<Sets> {
            lists.iter().map(|list| list.iter().map(|item| self.group_key(item, keys)).collect()).collect()
        };
        Ok(match item {
            ast::Grouping::Keys(list) => bind(std::slice::from_ref(list))?,
            ast::Grouping::Rollup(lists) => {
                let (count, lists) = (within_limit(lists.len() + 1)?, bind(lists)?);
                (0..count).rev().map(|count| lists[..count].concat()).collect()
            }
            ast::Grouping::Cube(lists) => {
                let (count, lists) = (within_limit(2usize.saturating_pow(lists.len() as u32))?, bind(lists)?);
                let chosen = |mask: usize| (0..lists.len()).filter(move |bit| mask >> bit & 1 == 0);
                (0..count).map(|mask| chosen(mask).flat_map(|bit| lists[bit].clone()).collect()).collect()
            }
            ast::Grouping::Sets(items) => {
                let mut sets = Vec::new();
                for item in items {
                    sets.extend(self.group_item(item, keys)?);
                    within_limit(sets.len())?;
                }
                sets
            }
        })
    }

    fn group_key(&mut self, item: &ast::Expr, keys: &mut Keys) -> Result<Expr> {
        let named = self.named_output(item, keys.outputs)?;
        let place =
            named.or_else(|| keys.outputs.iter().position(|output| output.source == Source::Written(item)));
        if named != place {
            self.note_repeated(item)?;
        }
        let (written, mut key) =
            match place.map_or(Source::Written(item), |place| keys.outputs[place].source.clone()) {
                Source::Written(written) => (Some(written), self.typed(written)?),
                Source::Field(field) => (None, field),
            };
        check_equality(&key.ty)?;
        // Later expressions find a key by being equal to it. That fails for a constant, which also stands for
        // itself, and for two outputs of one value, either of which a set may lack.
        // An expression stands for the first of them, so the later one is apart only if it is named.
        let own = place.map(|place| (place, named.is_some()));
        let is_twin = |(other, known): &((usize, bool), Expr)| {
            *known == key && own.is_some_and(|own| own.0 != other.0 && own.max(*other).1)
        };
        let twin = keys.shown.iter().any(is_twin);
        if keys.has_sets && (twin || key.is_stable() || key.is_volatile()) {
            key = self.computed("key", key);
            self.count_relation(0)?;
            place.inspect(|&place| keys.outputs[place].source = Source::Field(key.clone()));
        }
        keys.shown.extend(own.map(|own| (own, key.clone())));
        if let Some(written) = written.filter(|written| !matches!(written, ast::Expr::Literal(..)))
            && !key.is_stable()
        {
            self.level().grouped.push((written.clone(), key.clone()));
        }
        Ok(key)
    }

    /// The output that an item names or numbers. A bare name is a column of `FROM` if there is one.
    fn named_output(&mut self, item: &ast::Expr, outputs: &[Output]) -> Result<Option<usize>> {
        if let ast::Expr::Column(name) = item
            && let Some(name) = name.bare()
            && find_unqualified(&self.level().fields, name)?.is_none()
            && let Some(first) = outputs.iter().position(|output| output.name == name)
        {
            if outputs.iter().any(|other| other.name == name && other.source != outputs[first].source) {
                return Err(error!(AMBIGUOUS_COLUMN, "GROUP BY \"{name}\" is ambiguous"));
            }
            return Ok(Some(first));
        }
        ordinal(item, "GROUP BY", outputs.len())
    }

    /// Groups `input`, and rewrites all that comes `later` to read the keys.
    pub(super) fn group(&mut self, input: Plan, mut sets: Sets, later: Vec<&mut Expr>) -> Result<Plan> {
        let ungrouped = input.ids();
        let level = self.levels.last_mut().expect("a SELECT has a level");
        add_determined_columns(&mut sets, level, &later, &mut self.notes);
        let (mut keys, mut stand_ins) = (Vec::<(Column, Expr)>::new(), std::mem::take(&mut level.stand_ins));
        for key in sets.iter().flatten() {
            if !keys.iter().any(|(_, known)| known == key) {
                let id = expr::as_column(key);
                let name = id.map_or("key", |id| self.names.name(id)).to_owned();
                let own = id.filter(|id| ungrouped.contains(id) && sets.iter().all(|set| set.contains(key)));
                let stand_in =
                    stand_ins.extract_if(.., |(_, own)| own == key).next().map(|(column, _)| column);
                let column = stand_in.or(own.map(|id| Column::new(id, key.ty.clone())));
                keys.push((column.unwrap_or_else(|| self.names.column(&name, key.ty.clone())), key.clone()));
            }
        }

        let mut outcome = Ok(());
        let mut rewrite = |expr: &mut Expr| {
            // Those that are left have not become keys.
            expr::inline(expr, &stand_ins);
            // Up to 0.4.0 these were the left side's, and views of then may group by that.
            for [right, left] in level.merged.iter().rev() {
                if regroup(&mut expr.clone(), &keys, &ungrouped, &self.names).is_err() {
                    expr.rewrite(&mut |part| {
                        if part == right {
                            part.clone_from(left)
                        }
                    });
                }
            }
            outcome = outcome.clone().and(regroup(expr, &keys, &ungrouped, &self.names))
        };
        later.into_iter().chain(&mut level.fractions).for_each(&mut rewrite);
        for ops in [&mut level.steps[..], &mut level.windows, level.expand.as_mut_slice()] {
            steps::each_expr(ops, &mut rewrite);
        }
        outcome?;

        let (calls, groupings) =
            (std::mem::take(&mut level.aggregates), std::mem::take(&mut level.groupings));
        if groupings.iter().flat_map(|(_, args)| args).any(|arg| !keys.iter().any(|(_, key)| key == arg)) {
            return Err(error!(GROUPING_ERROR, "arguments to GROUPING must be grouping expressions"));
        }
        let input = level.early_steps.drain(..).fold(input, Plan::then);
        Ok(match &sets[..] {
            // `HAVING` alone makes one row, whatever the input holds.
            [_] if keys.is_empty() && calls.is_empty() => Plan::unit(),
            [set] => {
                let masks = groupings.into_iter().map(|(column, args)| (column, missing_bits(&args, set)));
                input.aggregate(keys, calls).compute(masks.collect())
            }
            _ => self.group_by_sets(input, &sets, keys, calls, groupings)?,
        })
    }

    /// Reads the input once, so that totals agree with their parts even if it would differ a second time.
    /// Each row is paired with every set, and has NULL there for the keys that the set lacks.
    fn group_by_sets(
        &mut self,
        mut input: Plan,
        sets: &Sets,
        mut keys: Vec<(Column, Expr)>,
        mut calls: Vec<(Column, Call)>,
        groupings: Vec<(Column, Vec<Expr>)>,
    ) -> Result<Plan> {
        let [copy, number] = [(); 2].map(|()| self.names.column("grouping_set", Type::Int8));
        let each = |value: &dyn Fn(&Vec<Expr>) -> Expr| sets.iter().map(value).collect::<Vec<_>>();
        let flag = |value: bool| Expr::constant(value, Type::Bool);
        let numbers: Vec<_> = (0..sets.len() as i64).map(expr::int).collect();
        let mut before = vec![(copy.clone(), numbers.clone())];
        let members: Vec<_> = keys.iter().map(|(_, key)| each(&|set| flag(set.contains(key)))).collect();
        if !self.marks_casts && sets.iter().any(|set| keys.iter().all(|(_, key)| set.contains(key))) {
            input = self.group_finest(input, &mut keys, &mut calls);
        }
        let whole_keys = keys.clone();
        for ((_, key), members) in
            keys.iter_mut().zip(members).filter(|(_, members)| members.contains(&flag(false)))
        {
            let kept = self.names.column("in_set", Type::Bool);
            // A key keeps its declaration, which a `CASE` would end.
            if !self.marks_casts {
                *key = expr::only_if(kept.expr(), key.clone());
            }
            before.push((kept, members));
        }
        // A percentile's fraction is its group's, so it too sees NULL for the keys that the set lacks.
        for (_, call) in calls.iter_mut().filter(|(_, call)| matches!(call.reduce, Reduce::Percentile { .. }))
        {
            regroup(&mut call.args[1], &whole_keys, &Ids::default(), &self.names)?;
            expr::inline(&mut call.args[1], &keys);
        }
        keys.push((copy.clone(), copy.expr()));
        let counts = zero_counts(&mut calls, &mut self.names);
        let groups = input.join(JoinKind::Inner, table(before), Vec::new()).aggregate(keys, calls);

        // A set without keys has a row even for no input.
        let total = self.names.column("is_total", Type::Bool);
        let mut after = vec![(number.clone(), numbers), (total.clone(), each(&|set| flag(set.is_empty())))];
        after.extend(
            groupings.into_iter().map(|(column, args)| (column, each(&|set| missing_bits(&args, set)))),
        );
        let same_set = expr::compare(Comparison::Eq, copy.expr(), number.expr());
        let wanted = expr::any(vec![total.expr(), expr::not(expr::is_null(copy.expr()))]);
        Ok(groups.join(JoinKind::Right, table(after), vec![same_set]).filter(vec![wanted]).compute(counts))
    }

    /// If the calls can be merged, groups by all keys first, so that only those groups are copied for each set.
    /// `keys` and `calls` then read the groups.
    fn group_finest(
        &mut self,
        input: Plan,
        keys: &mut [(Column, Expr)],
        calls: &mut [(Column, Call)],
    ) -> Plan {
        let Some(merges) = calls.iter().map(|(_, call)| call.merge()).collect::<Option<Vec<_>>>() else {
            return input;
        };
        let mut part = |of: &Column| {
            let name = self.names.name(of.id).to_owned();
            self.names.column(&name, of.ty.clone())
        };
        let (mut first_keys, mut first_calls) = (Vec::new(), Vec::new());
        for (column, key) in keys {
            let part = part(column);
            first_keys.push((part.clone(), std::mem::replace(key, part.expr())));
        }
        for ((column, call), merge) in calls.iter_mut().zip(merges) {
            let part = part(column);
            first_calls.push((part.clone(), std::mem::replace(call, Call::new(merge, vec![part.expr()]))));
        }
        input.aggregate(first_keys, first_calls)
    }
}

fn within_limit(sets: usize) -> Result<usize> {
    if sets > MAX_GROUPING_SETS {
        return Err(error!(STATEMENT_TOO_COMPLEX, "too many grouping sets (maximum {MAX_GROUPING_SETS})"));
    }
    Ok(sets)
}

/// `VALUES`, given column by column.
fn table(columns: Vec<(Column, Vec<Expr>)>) -> Plan {
    let row = |row: usize| columns.iter().map(|(_, values)| values[row].clone()).collect();
    let rows = (0..columns[0].1.len()).map(row).collect();
    Plan::new(
        Op::Values { columns: columns.into_iter().map(|(column, _)| column).collect(), rows },
        Vec::new(),
    )
}

/// The value of `GROUPING(args)` in `set`.
fn missing_bits(args: &[Expr], set: &[Expr]) -> Expr {
    Expr::constant(args.iter().fold(0i64, |bits, arg| bits << 1 | i64::from(!set.contains(arg))), Type::Int4)
}

/// If every set has a table's primary key, those of its other columns that are read later become keys too.
fn add_determined_columns(sets: &mut Sets, level: &Level, later: &[&mut Expr], notes: &mut Option<Notes>) {
    let mut used = expr::ids(later.iter().map(|expr| &**expr).chain(&level.fractions));
    used.extend([&level.steps, &level.windows, level.expand.as_slice()].into_iter().flat_map(steps::reads));
    let stood_for = level.stand_ins.iter().filter(|(stand_in, _)| used.contains(&stand_in.id));
    used.extend(expr::ids(stood_for.map(|(_, column)| column)));
    for [right, left] in level.merged.iter().rev() {
        if expr::reads(right, &used) && !sets.iter().any(|set| set.contains(right)) {
            used.extend(expr::ids([left]));
        }
    }
    for (key, columns) in &level.keys {
        let has = |set: &[Expr], id| set.iter().any(|expr| expr::as_column(expr) == Some(id));
        if sets.iter().all(|set| key.iter().all(|&id| has(set, id))) {
            let is_key = |column: &Column| sets.iter().any(|set| has(set, column.id));
            let determined = columns.iter().filter(|column| used.contains(&column.id) && !is_key(column));
            let determined: Vec<_> = determined.map(Column::expr).collect();
            notes
                .iter_mut()
                .filter(|_| !determined.is_empty())
                .for_each(|notes| notes.grouped_by_key(key[0]));
            sets.iter_mut().for_each(|set| set.extend_from_slice(&determined));
        }
    }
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
