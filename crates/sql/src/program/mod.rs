//! How a session runs a bound plan. Nothing here sees syntax.
//!
//! The session itself runs a [`Pipeline`]: a source of rows, then filters, limits, locks and calls, and perhaps a
//! write. The source is a lookup if the plan's scan has a good way to its rows, and otherwise a part for the query
//! engine. Where the engine needs a pipeline's rows, that pipeline runs first, as a [`Stage`].
//!
//! `divide` cuts the plan into those pieces, `lookup` picks their scans' ways, and `lay` gives each piece its final
//! form, with the help of `recheck` and `write`. Programs are immutable and shared.

mod code;
mod divide;
mod dry_run;
mod lay;
mod lookup;
mod merge;
mod point;
mod recheck;
mod release;
mod shown;
mod timing;
mod unique;
mod using;
mod write;

use std::sync::Arc;

use lg_catalog::{Catalog, Table};
use lg_query::plan::{Access, BoundIndex, JoinKind, OnConflict, Reach, RowLock, Triggers, expr};
use lg_query::shortcut::Shortcut;
use lg_query::{Bound, Common, Effect, Part, Yields};
use lg_types::{Result, TableId};
use lg_value::{Constraint, Expr, Kind, Layout, SharedPlan, Unread};

pub use code::{Closed, Code};
pub use divide::changes_anything;
use dry_run::DryPlans;
pub use dry_run::DryRun;
pub use lg_query::Columns;
pub use merge::Merge;
pub use point::Point;
use release::Releasing;
pub use shown::{ReturnedKeys, Shown};
pub use timing::Early;
pub use unique::ByUnique;
pub use using::Using;

use crate::call;

pub struct Program {
    /// A shorter way to run the whole program, if it has one.
    pub point: Option<Point>,
    pub releasing: Option<Box<Releasing>>,
    pub using: Option<Box<Using>>,
    /// These run first, in order.
    pub stages: Vec<Stage>,
    /// How many of them belong to the writes in its `WITH`.
    pub writes_ahead: usize,
    /// If it has such writes: for each stage and then for its body, when foreign keys deal with what that has written.
    pub turns: Vec<usize>,
    pub body: Body,
    /// If a stage stands in a branch.
    pub dry_run: Option<DryRun>,
    /// How many parameters its stages add to the statement's own.
    pub added_params: usize,
    /// What to call it when a read-only transaction refuses it.
    pub write_command: Option<&'static str>,
    /// It may take long even over a few small rows, so it must leave its session's thread.
    pub may_be_slow: bool,
    pub code: Code,
    /// Some of that may run before its end, or must not see its writes.
    pub calls_routines: bool,
    /// It neither writes nor locks, and only its calls of those may do anything but give a value.
    pub only_reads: bool,
    pub fires_triggers: bool,
    /// It writes, and makes no call that a second try could not take back.
    is_repeatable_write: bool,
    /// For each body up to the last that acquires, the tables read so far whose values the statement returns or saves.
    pub shown: Vec<Vec<Arc<Shown>>>,
    /// The tables that it reads and does not write.
    pub sources: Vec<lg_txn::Table>,
    pub returned_keys: ReturnedKeys,
    /// As [`Bound::param_domains`].
    pub param_domains: Vec<(usize, lg_catalog::Oid)>,
    /// As [`Bound::shares_snapshot`].
    pub shares_snapshot: bool,
    /// The count of its outermost `LIMIT`, if it has stages.
    pub limit: Option<Expr>,
}

pub struct Stage {
    pub body: Body,
    pub result: StageResult,
    /// If it calls a volatile function, and the engine reads its rows.
    pub early: Option<Early>,
    /// If it runs only once an expression asks: the places of the late stages that must run then, with its own last.
    pub late: Option<Vec<usize>>,
}

/// What becomes of a stage's rows.
#[derive(Clone, Copy)]
pub enum StageResult {
    /// The engine reads them as the statement's shared query with this number.
    Shared(usize),
    /// They make the parameter with this number. If it `catches`, an error makes the next one instead.
    Param { number: usize, yields: Yields, catches: bool },
}

pub enum Body {
    Select(Arc<Pipeline>),
    Insert(Box<Insert>),
    Modify(Box<Modify>),
}

/// Its expressions name columns by their positions in the row that reaches them.
pub struct Pipeline {
    pub source: Source,
    pub steps: Vec<Step>,
}

pub enum Source {
    Values(Vec<Vec<Expr>>),
    /// Gives rows with all the columns of its table.
    Lookup(Lookup),
    Query(Arc<Part>),
}

/// No step but `Unnest` gives more rows than it takes, so each can tell how many it needs.
pub enum Step {
    Filter(Expr),
    /// Replaces the row.
    Project(Vec<Expr>),
    Limit {
        offset: Expr,
        count: Expr,
    },
    Lock(Lock),
    /// Only after a volatile function.
    Unnest(Unnest),
}

/// Makes a row for each item: of the values at the `kept` positions, the item, and perhaps its number.
pub struct Unnest {
    pub array: Expr,
    pub kept: Vec<usize>,
    pub is_numbered: bool,
}

/// A table, with its layout worked out once.
#[derive(Clone)]
pub struct Stored {
    pub table: Arc<Table>,
    pub layout: Arc<Layout>,
}

#[derive(Clone)]
pub struct Lookup {
    pub stored: Stored,
    pub access: Access,
    /// `None` if `access` reaches no other rows than those wanted.
    pub filter: Option<Expr>,
    /// Gives the same rows in the same order, and is tried first, as it may read far fewer.
    pub rival: Option<Arc<Shortcut>>,
    /// Nothing looks at these columns, unless a lock has brought the row again.
    pub unread: Unread,
}

/// Leases the stored rows inside each row, and puts their latest values in place of those that were read.
pub struct Lock {
    pub targets: Vec<Target>,
    /// What to do again for a row that has changed.
    pub recheck: Vec<Recheck>,
    /// The recheck may give another answer even if no watched column has changed.
    pub is_volatile: bool,
    /// Other rows have had a say in which it takes, so a row that has only the key of one will not do.
    pub has_partners: bool,
}

pub struct Target {
    pub stored: Stored,
    pub lock: RowLock,
    /// Where the row has the table's columns, all of them in order. Only the key and `watched` need come filled.
    pub start: usize,
    /// The positions in the table that the recheck reads. A lock that keeps no row also watches all that it shows.
    pub watched: Vec<usize>,
    /// The [`Writing::new_keys`] of the `UPDATE` that it leases for.
    pub new_keys: Vec<(usize, Expr)>,
}

pub enum Recheck {
    /// Drops the row unless this is true.
    Test(Expr),
    /// Computes all of these values, and then stores them.
    Set(Vec<(usize, Expr)>),
    Ask(Ask),
    /// A partner that cannot be found again was chosen by these values. If one has changed, the statement starts again.
    Keep(Vec<usize>),
}

/// A subquery that reads a locked row. Only its first row counts.
pub struct Ask {
    pub kind: JoinKind,
    pub query: Arc<Part>,
    /// The positions whose values it takes as further parameters.
    pub inputs: Vec<usize>,
    /// Where its columns go, or its mark.
    pub outputs: Vec<usize>,
}

/// What every write to a table needs.
pub struct Writing {
    pub stored: Stored,
    pub constraints: Vec<Constraint>,
    /// See [`Writing::generate`].
    pub generated: Vec<(usize, Expr)>,
    /// In the order of the table's.
    pub indexes: Vec<Arc<BoundIndex>>,
    /// Only the general path fires them. No other may run a write that has any.
    pub triggers: Option<Arc<Triggers>>,
    /// Over the new row or the deleted one, and then whatever else its source's row had.
    pub returning: Option<Vec<Expr>>,
    /// The whole statement, in a form that one row's owner can run, if it has one.
    pub at_owner: Option<SharedPlan>,
    /// The same, if it names that row by a unique value.
    pub by_unique: Option<Box<ByUnique>>,
    /// It draws each new row's key, as from a sequence, so no other writer is likely to want it.
    pub makes_keys: bool,
}

pub struct Insert {
    pub writing: Writing,
    pub source: Arc<Pipeline>,
    /// Each row of the source yields one row for each of these, which have an expression for every column.
    pub rows: Vec<Vec<Expr>>,
    pub on_conflict: Option<OnConflict>,
}

pub struct Modify {
    pub writing: Writing,
    /// Its rows start with a leased row of the table.
    pub source: Pipeline,
    /// `None` deletes.
    pub set: Option<Vec<(usize, Expr)>>,
    /// Then each row has a `set` of its own.
    pub merge: Option<Box<Merge>>,
}

impl Step {
    /// Then a limit above it no longer tells how many rows to read.
    pub fn drops_rows(&self) -> bool {
        matches!(self, Step::Filter(_) | Step::Lock(_) | Step::Unnest(_))
    }
}

impl Lock {
    /// Whether its recheck cannot deal with every update of a row.
    pub fn may_start_again(&self) -> bool {
        let may_give_up = |step: &Recheck| {
            matches!(step, Recheck::Keep(_) | Recheck::Ask(Ask { kind: JoinKind::Mark(_), .. }))
        };
        self.targets.iter().any(|target| !target.lock.mode.keeps_row())
            || self.recheck.iter().any(may_give_up)
    }
}

impl Program {
    /// It reads through none of `unreadable_indexes`.
    pub fn new(bound: Bound, catalog: &Catalog, unreadable_indexes: &[TableId]) -> Result<Program> {
        let shown = shown::shown_tables(&bound);
        let returned_keys = shown::returned_keys(&bound);
        let Bound {
            mut root,
            columns,
            params,
            mut shared,
            firsts,
            writes,
            tables,
            mut names,
            param_domains,
            shares_snapshot,
            ..
        } = bound;
        let bare = Using::without_join(&root, &shared).filter(|_| firsts.is_empty() && writes.is_empty());
        let divide::Division { staged, writes_ahead, turns, timing, cuts } =
            divide::divide(&mut root, &mut shared, &firsts, &writes, params.len(), &tables)?;
        let limit = timing::own_limit(&root.plan).filter(|_| !staged.is_empty()).map(|own| own.0.clone());
        // The engine needs to know only the columns of what the session gives it.
        let take = |(index, result): (usize, _)| (shared[index].take(), result);
        let staged: Vec<_> = staged.into_iter().map(take).collect();
        let dry = DryPlans::of(&staged, &root, &shared, &firsts, &mut names).filter(|_| writes.is_empty());
        let mut sources =
            Vec::from_iter(tables.iter().map(|table| lg_txn::Table::new(table.id, table.version)));
        let common = Arc::new(Common { shared, tables, names });
        let layer = lay::Layer { common, params: params.len() + firsts.len(), unreadable_indexes, cuts };
        let stage = |((rooted, result), (early, late))| {
            Ok(Stage { body: layer.body(rooted, true)?, result, early, late })
        };
        let stages = staged.into_iter().zip(timing).map(stage).collect::<Result<Vec<_>>>()?;
        let mut body = layer.body(root, columns.is_some())?;
        if stages.is_empty() {
            body.offer_to_owner();
        }
        let mut program = Program::of(stages, body, firsts.len(), catalog);
        program.using =
            bare.and_then(|bare| Using::of(&program.stages, bare, &layer, columns.is_some())).map(Box::new);
        program.shown = shown::read_before_grants(&shown, &Vec::from_iter(program.bodies()));
        let written = || program.bodies().filter_map(Body::writing);
        sources.retain(|source| written().all(|writing| writing.stored.table.id != source.id));
        let dry_run = dry.map(|dry| dry.lay(&layer)).transpose()?;
        program.is_repeatable_write &= writes.is_empty();
        Ok(Program {
            sources,
            returned_keys,
            param_domains,
            dry_run,
            writes_ahead,
            turns,
            shares_snapshot,
            limit,
            ..program
        })
    }

    fn of(stages: Vec<Stage>, body: Body, added_params: usize, catalog: &Catalog) -> Program {
        let bodies = || stages.iter().map(|stage| &stage.body).chain([&body]);
        let locks = bodies().any(|body| body.source().lock().is_some());
        let write_command = bodies().find_map(Body::write_command).or(locks.then_some("SELECT FOR UPDATE"));
        let may_be_slow =
            Expr::are_slow(bodies().flat_map(|body| [body.exprs(), body.source().finding_exprs()].concat()));
        let fires_triggers = bodies().filter_map(Body::writing).any(|own| own.triggers.is_some());
        let is_repeatable_write = bodies().any(|body| body.writing().is_some())
            && !fires_triggers
            && !bodies().flat_map(Body::exprs).any(call::needs_transaction);
        let code = Code::from_iter(bodies().map(|body| Code::in_body(body, catalog)));
        let calls_routines = code.has_stable || bodies().any(Body::is_interrupted);
        let only_reads = write_command.is_none() && bodies().flat_map(Body::exprs).all(call::only_reads);
        let point = stages.is_empty().then(|| Point::of(&body)).flatten();
        let releasing = stages.is_empty().then(|| Releasing::of(&body)).flatten().map(Box::new);
        Program {
            point,
            releasing,
            using: None,
            stages,
            body,
            dry_run: None,
            writes_ahead: 0,
            turns: Vec::new(),
            added_params,
            write_command,
            may_be_slow,
            code,
            calls_routines,
            only_reads,
            fires_triggers,
            is_repeatable_write,
            shown: Vec::new(),
            sources: Vec::new(),
            returned_keys: Vec::new(),
            param_domains: Vec::new(),
            shares_snapshot: false,
            limit: None,
        }
    }

    /// Inserts the rows of this query, as `insert` would those of a `COPY`.
    pub fn feeding(self, insert: Insert, catalog: &Catalog) -> Result<Program> {
        let Body::Select(source) = self.body else {
            return Err(lg_types::Error::internal("a write has no rows to give"));
        };
        let body = Body::Insert(Box::new(Insert { source, ..insert }));
        Ok(Program {
            dry_run: self.dry_run,
            shown: self.shown,
            sources: self.sources,
            ..Program::of(self.stages, body, self.added_params, catalog)
        })
    }

    /// Whether it reads tables, and writes and acquires nothing until its rows are asked for.
    pub fn can_open_unread(&self) -> bool {
        let acts = |body: &Body, most| body.exprs().into_iter().any(|expr| call::effect(expr) > most);
        let is_plain = |body: &Body| {
            body.writing().is_none() && body.source().lock().is_none() && !acts(body, Effect::None)
        };
        matches!(self.body, Body::Select(_))
            && !acts(&self.body, Effect::Acts)
            && self.stages.iter().all(|stage| is_plain(&stage.body))
            && self.bodies().any(|body| !matches!(body.source().source, Source::Values(_)))
    }

    pub fn bodies(&self) -> impl Iterator<Item = &Body> {
        self.stages.iter().map(|stage| &stage.body).chain([&self.body])
    }

    /// Its write, if that is all of it, and an owner can run it once the key of its row is known.
    pub fn by_unique(&self) -> Option<(&Writing, &ByUnique)> {
        let writing = self.body.writing().filter(|_| self.stages.is_empty() && self.closed().is_some())?;
        Some((writing, writing.by_unique.as_deref()?))
    }

    /// Its query, if the session has nothing to do but send the rows of that.
    pub fn only_query(&self) -> Option<&Arc<Part>> {
        match (&self.body, self.body.source()) {
            (Body::Select(_), Pipeline { source: Source::Query(part), steps }) if steps.is_empty() => {
                (self.stages.is_empty() && self.shown.is_empty() && !self.calls_routines).then_some(part)
            }
            _ => None,
        }
    }

    /// Whether [`Session::apply`](crate::session::Session::apply) can run it.
    pub fn runs_at_owner(&self) -> bool {
        match (&self.point, &self.body) {
            (Some(point), _) => matches!(point, Point::Change { .. }),
            (None, Body::Insert(insert)) => insert.writing.at_owner.is_some(),
            (None, _) => false,
        }
    }
}

impl Closed<'_> {
    /// Whether its commit may take its leases, so that it starts again if one is not free.
    pub fn may_owe_leases(&self) -> bool {
        self.is_repeatable_write
    }
}

impl Body {
    /// It reads at a snapshot, locks or writes.
    pub fn leaves_a_trace(&self) -> bool {
        self.source().needs_snapshot() || self.source().lock().is_some() || self.writing().is_some()
    }

    pub fn source(&self) -> &Pipeline {
        match self {
            Body::Select(pipeline) => pipeline,
            Body::Insert(insert) => &insert.source,
            Body::Modify(modify) => &modify.source,
        }
    }

    pub fn writing(&self) -> Option<&Writing> {
        match self {
            Body::Select(_) => None,
            Body::Insert(insert) => Some(&insert.writing),
            Body::Modify(modify) => Some(&modify.writing),
        }
    }

    pub fn write_command(&self) -> Option<&'static str> {
        match self {
            Body::Select(_) => None,
            Body::Insert(_) => Some("INSERT"),
            Body::Modify(modify) => Some(modify.command()),
        }
    }

    /// All that the session computes for it, rechecks apart.
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Body::Select(pipeline) => pipeline.exprs(),
            Body::Insert(insert) => insert.exprs(),
            Body::Modify(modify) => {
                let steps = modify.merge.iter().flat_map(|merge| &merge.steps);
                let set =
                    steps.flat_map(|step| &step.set).chain(&modify.set).flatten().map(|(_, value)| value);
                modify.source.exprs().into_iter().chain(modify.writing.exprs()).chain(set).collect()
            }
        }
    }
}

impl Insert {
    pub fn exprs(&self) -> Vec<&Expr> {
        let (mut all, update) = (self.source.exprs(), self.on_conflict.iter().flat_map(|own| &own.update));
        all.extend(
            self.writing.exprs().chain(self.rows.iter().flatten()).chain(update.flat_map(write::exprs_of)),
        );
        all
    }
}

impl Pipeline {
    /// One row of no columns.
    pub fn unit() -> Pipeline {
        Pipeline { source: Source::Values(vec![Vec::new()]), steps: Vec::new() }
    }

    pub fn is_unit(&self) -> bool {
        self.steps.is_empty() && matches!(&self.source, Source::Values(rows) if *rows == [[]])
    }

    pub fn lock(&self) -> Option<&Lock> {
        self.steps.iter().find_map(|step| if let Step::Lock(lock) = step { Some(lock) } else { None })
    }

    /// 1 if its first step only arranges a query's columns for a lock, and so can be taken for rows that are read ahead.
    pub fn lead(&self) -> usize {
        let is_plain = |expr: &Expr| matches!(expr.kind, Kind::Column(_) | Kind::Const(_));
        matches!(&self.steps[..], [Step::Project(exprs), Step::Lock(_), ..] if exprs.iter().all(is_plain))
            .into()
    }

    /// Its lookup, if the rows of that go straight to a lock.
    pub fn locked_lookup(&self) -> Option<(&Lookup, RowLock)> {
        match (&self.source, self.steps.first()) {
            (Source::Lookup(lookup), Some(Step::Lock(lock))) => Some((lookup, lock.targets[0].lock)),
            _ => None,
        }
    }

    /// Whether it reads stored rows other than those whose keys it names, and that its leases keep.
    pub fn needs_snapshot(&self) -> bool {
        match &self.source {
            Source::Values(_) => false,
            Source::Lookup(Lookup { access, .. }) => {
                self.locked_lookup().is_none_or(|(_, lock)| !lock.mode.keeps_row())
                    || access.index.is_some()
                    || access.reach() != Reach::Rows
            }
            Source::Query(part) => !part.common.tables.is_empty(),
        }
    }

    /// Whether it matters how many of its rows are made.
    pub fn has_effects(&self) -> bool {
        self.lock().is_some() || self.exprs().into_iter().any(|expr| call::effect(expr) != Effect::None)
    }

    /// A step reads the value that an earlier one may have drawn from a sequence for the same row.
    pub fn goes_row_by_row(&self) -> bool {
        let reads =
            |step: &Step| matches!(step, Step::Project(exprs) if exprs.iter().any(call::reads_sequence));
        self.steps.iter().any(reads)
    }

    /// Then each row passes all steps, and is used, before the next begins.
    pub fn calls_volatile_routine(&self) -> bool {
        let calls = |exprs: &Vec<Expr>| exprs.iter().any(expr::calls_volatile_routine);
        matches!(&self.source, Source::Values(rows) if rows.iter().any(calls))
            || self.steps.iter().any(|step| matches!(step, Step::Project(exprs) if calls(exprs)))
    }

    /// The place of its lock, if volatile functions only test the rows on their way there.
    pub fn lock_after_calls(&self) -> Option<usize> {
        let place = self.steps.iter().position(|step| !matches!(step, Step::Filter(_) | Step::Project(_)))?;
        let is_plain =
            |step: &Step| matches!(step, Step::Project(exprs) if !exprs.iter().any(expr::calls_routine));
        (matches!(self.steps[place], Step::Lock(_))
            && self.steps[place + 1..].iter().all(is_plain)
            && self.calls_volatile_routine()
            && !self.exprs().into_iter().any(call::acts_itself))
        .then_some(place)
    }

    /// What it computes besides `exprs`: the keys to look up, and its rechecks.
    fn finding_exprs(&self) -> Vec<&Expr> {
        let mut all = match &self.source {
            Source::Lookup(lookup) => lookup.access.exprs().collect(),
            _ => Vec::new(),
        };
        for recheck in self.lock().iter().flat_map(|lock| &lock.recheck) {
            match recheck {
                Recheck::Test(condition) => all.push(condition),
                Recheck::Set(values) => all.extend(values.iter().map(|(_, value)| value)),
                Recheck::Ask(_) | Recheck::Keep(_) => {}
            }
        }
        all
    }

    pub fn exprs(&self) -> Vec<&Expr> {
        let mut all = match &self.source {
            Source::Values(rows) => rows.iter().flatten().collect(),
            Source::Lookup(lookup) => lookup.filter.iter().collect(),
            Source::Query(_) => Vec::new(),
        };
        for step in &self.steps {
            match step {
                Step::Filter(only) | Step::Unnest(Unnest { array: only, .. }) => all.push(only),
                Step::Project(exprs) => all.extend(exprs),
                Step::Limit { offset, count } => all.extend([offset, count]),
                Step::Lock(_) => {}
            }
        }
        all
    }
}

impl Stored {
    pub fn new(table: &Arc<Table>) -> Stored {
        Stored { table: table.clone(), layout: Arc::new(table.layout()) }
    }

    pub fn storage(&self) -> lg_txn::Table {
        lg_txn::Table::new(self.table.id, self.table.version)
    }
}

impl Modify {
    pub fn command(&self) -> &'static str {
        match (&self.merge, &self.set) {
            (Some(_), _) => "MERGE",
            (_, Some(_)) => "UPDATE",
            _ => "DELETE",
        }
    }
}

/// Only the session can compute it.
fn asks_session(expr: &Expr) -> bool {
    expr.any(&mut |part| matches!(part.kind, Kind::External(_)))
}
