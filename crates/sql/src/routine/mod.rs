//! Runs functions, procedures and `DO` blocks in their caller's session and transaction (journal/routines.md).

mod machine;
mod outer;
mod reads;
mod row_types;
mod scope;
mod snapshot;
mod trigger;

use std::sync::Arc;

use futures::future::BoxFuture;
use lg_catalog::{Catalog, Declared, Oid, Routine, Variables, Volatility};
use lg_routine::{Code, Shape};
use lg_types::{Error, Result, SqlState, error};
use lg_value::{Type, Value};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use self::machine::Runner;
pub use self::machine::column_type;
pub use self::reads::{Read, Reads};
pub use self::scope::Scope;
pub use self::snapshot::SharedSnapshot;
use self::trigger::Occasion;
pub use self::trigger::{Firing, Firings};
use crate::driver::{Executor, Frame};
use crate::heavy::LIGHT_TEXT_BYTES;

/// Each level takes stack for a whole statement.
const MAX_DEPTH: usize = 200;
/// The threads that serve sessions have a quarter of the stack that the others do.
const LIGHT_DEPTH: usize = 32;
/// Stops code that was [called ahead](crate::driver::Attempt::calls_ahead). No handler catches it, and no client sees it.
pub const OUT_OF_TURN: SqlState = SqlState(*b"XXL01");
const CACHE_BYTES: u64 = 16 << 20;
const CODE_BYTES_PER_CHARACTER: usize = 16;

/// What the routines around the running statement mean for it. A [`Frame`] puts it back.
#[derive(Clone, Default)]
pub struct Nesting {
    pub depth: usize,
    /// How many of them triggers have called.
    pub trigger_depth: usize,
    pub variables: Option<Arc<Variables>>,
    /// One of them may go on after an error.
    pub catches: bool,
    /// Why it may not write, if it may not.
    only_reads: Option<&'static str>,
    /// One of them runs as its owner.
    pub is_in_definer: bool,
    /// All that it may see of its transaction's writes: a function that is not volatile misses its caller's.
    pub shown_writes: Option<lg_txn::AllWrites>,
    /// What it reads at, in a function that is not volatile.
    snapshot: Option<SharedSnapshot>,
    /// Where it notes what it reads.
    reads: Option<Reads>,
    /// One of them is a trigger, or is called by a statement that writes.
    is_for_write: bool,
    is_called_ahead: bool,
}

impl Nesting {
    /// Call before code reads a table, or does anything that could be noticed.
    fn check_is_in_turn(&self) -> Result<()> {
        if self.is_called_ahead {
            Err(Error::new(OUT_OF_TURN, "a function must wait for its row's turn"))
        } else {
            Ok(())
        }
    }
}

/// A node's compiled bodies. Each goes by the address of its definition, which it keeps alive.
pub struct Bodies(Cache<usize, Body, ByLength>);

type Body = (Arc<Routine>, Arc<Code>);

#[derive(Clone)]
struct ByLength;

impl Weighter<usize, Body> for ByLength {
    fn weight(&self, _: &usize, (routine, _): &Body) -> u64 {
        ((100 + routine.body.len()) * CODE_BYTES_PER_CHARACTER) as u64
    }
}

impl Default for Bodies {
    fn default() -> Bodies {
        Bodies(Cache::with_weighter(64, CACHE_BYTES, ByLength))
    }
}

/// For values that a call has given the type `ty`.
fn shape(declared: &Declared, ty: Option<Type>, catalog: &Catalog) -> Shape {
    let domain =
        declared.named().and_then(|oid| catalog.type_numbered(oid)).filter(|own| own.domain().is_some());
    let collation = domain.and_then(|own| own.domain()?.value.collation);
    let relation = declared.named().filter(|_| matches!(ty, Some(Type::Record(_))));
    Shape { ty, rules: domain.map(|own| catalog.qualified_sql(&own.name)), collation, relation }
}

impl Executor<'_> {
    /// The arguments are those of [`ROUTINE`](lg_query::plan::expr::ROUTINE). The box ends a recursion of futures.
    pub fn call_routine(&mut self, types: Vec<Type>, values: Vec<Value>) -> BoxFuture<'_, Result<Value>> {
        Box::pin(async move {
            let catalog = self.session.catalog();
            let routine = catalog.routine_numbered(values[0].as_int().unwrap_or(0) as Oid);
            let routine = routine
                .ok_or_else(|| error!(STALE_PLAN, "a function was dropped while the statement ran"))?;
            self.check_may_call(routine, &catalog)?;
            if routine.traits.is_strict && values[2..].iter().any(Value::is_null) {
                return Ok(Value::Null);
            }
            let returns = shape(&routine.returns, Some(types[1].clone()), &catalog);
            let mut given = types.iter().cloned().zip(values).skip(2);
            let mut outputs = match &types[1] {
                Type::Record(fields) if routine.returns == Declared::Record => fields.iter(),
                only => std::slice::from_ref(only).iter(),
            };
            let arguments = routine.parameters.iter().map(|own| {
                let output = own.mode.is_output().then(|| outputs.next().cloned()).flatten();
                let (ty, value) = routine.is_given(own).then(|| given.next()).flatten().unzip();
                (shape(&own.ty, ty.or(output), &catalog), value.filter(|_| own.mode.is_input()))
            });
            let (mut arguments, mut in_use) = (Vec::from_iter(arguments), Vec::new());
            for (_, further) in given {
                match further {
                    Value::Text(name) => {
                        let collation = lg_value::Collation::named(&name)?;
                        arguments.iter_mut().for_each(|(shape, _)| shape.collation = collation);
                    }
                    // The settings that a subquery has used out of its turn. NULL stands for any.
                    Value::Array(names) => in_use.extend(names),
                    _ => {}
                }
            }
            let before = (!in_use.is_empty()).then(|| self.session.settings.clone());
            let value = self.invoke(routine, arguments, &returns, None).await?;
            let now = &self.session.settings;
            if before.is_some_and(|before| in_use.iter().any(|name| now.differ_in(name.as_str(), &before))) {
                return Err(Error::unsupported(
                    "a function that changes a setting here, for a subquery in the same list,",
                )
                .with_detail("Call it in a statement of its own."));
            }
            Ok(value)
        })
    }

    async fn invoke(
        &mut self,
        routine: &Arc<Routine>,
        arguments: Vec<(Shape, Option<Value>)>,
        returns: &Shape,
        occasion: Option<Occasion<'_>>,
    ) -> Result<Value> {
        let before = self.before_call();
        let result = self.run_routine(routine, arguments, returns, occasion).await;
        self.check_after_call(&before, result)
    }

    async fn run_routine(
        &mut self,
        routine: &Arc<Routine>,
        arguments: Vec<(Shape, Option<Value>)>,
        returns: &Shape,
        occasion: Option<Occasion<'_>>,
    ) -> Result<Value> {
        self.session.check_not_withdrawn(routine)?;
        let (code, may_write) =
            (self.code_of(routine).await?, self.attempt.lets_routines_write || occasion.is_some());
        let is_volatile = routine.traits.volatility == Volatility::Volatile;
        let earlier_writes = (!is_volatile).then(|| self.writes_to_show()).flatten();
        let snapshot = (!is_volatile).then(|| self.scope().snapshot.clone());
        let mut frame = self.enter().await?;
        let queued_by = occasion.as_ref().map(|own| own.role).filter(|own| **own != *frame.session.role);
        let other = routine.traits.is_definer.then_some(&*routine.access.owner).or(queued_by);
        if let Some(name) = other {
            let catalog = frame.session.catalog();
            let dropped = || error!(INSUFFICIENT_PRIVILEGE, "role \"{name}\" has been dropped");
            frame = frame.run_as(catalog.role(name).ok_or_else(dropped)?);
        }
        let nesting = &mut frame.session.transaction.nesting;
        nesting.trigger_depth += usize::from(occasion.is_some());
        nesting.is_for_write |= occasion.is_some();
        nesting.shown_writes = nesting.shown_writes.take().filter(|_| !is_volatile).or(earlier_writes);
        nesting.snapshot = snapshot;
        nesting.only_reads = match routine.traits.volatility {
            Volatility::Volatile if may_write => None,
            Volatility::Volatile => Some("in a function that is called from this place"),
            _ => Some("in a non-volatile function"),
        };
        let before = frame.session.settings.clone();
        for (name, value) in &routine.traits.settings {
            frame.session.transaction.nesting.check_is_in_turn()?;
            frame.session.set(name, Some(value), true)?;
        }
        let mut runner = Runner::new(frame, occasion);
        let result = lg_routine::run(&mut runner, &code, arguments, returns, routine.returns_set).await;
        // After an error, whatever undoes its writes puts the settings back too.
        let value = runner.vouched(result).await?;
        runner.frame.session.put_back(routine.traits.settings.keys(), &before).map(|()| value)
    }

    /// `DO`
    pub fn run_block<'a>(&'a mut self, body: &'a str) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            self.session.venue.heavy_if(body.len() > LIGHT_TEXT_BYTES).await;
            let code = lg_routine::compile_block(body)?;
            self.session.count_as_first().await?;
            self.session.begin_work();
            self.session.confirm_rights().await?;
            let mut runner = Runner::new(self.enter().await?, None);
            let result = lg_routine::run(&mut runner, &code, Vec::new(), &Shape::default(), false).await;
            runner.vouched(result).await.map(drop)
        })
    }

    async fn code_of(&mut self, routine: &Arc<Routine>) -> Result<Arc<Code>> {
        let (Bodies(bodies), key) = (&self.session.node.bodies, Arc::as_ptr(routine).addr());
        if let Some((_, code)) = bodies.get(&key) {
            return Ok(code);
        }
        self.session.venue.heavy_if(routine.body.len() > LIGHT_TEXT_BYTES).await;
        let code = Arc::new(lg_routine::compile(routine)?);
        bodies.insert(key, (routine.clone(), code.clone()));
        Ok(code)
    }

    async fn enter(&mut self) -> Result<Frame<'_>> {
        if self.session.transaction.nesting.depth == MAX_DEPTH {
            return Err(error!(STATEMENT_TOO_COMPLEX, "functions are nested more than {MAX_DEPTH} deep"));
        }
        self.session.venue.heavy_if(self.session.transaction.nesting.depth >= LIGHT_DEPTH).await;
        // Undoing a block would forget the leases that the caller's writes still owe.
        let patience = self.session.patience();
        self.session.txn.take_owed(patience).await?;
        // A row that was fetched ahead would not show the routine's own writes.
        self.session.granted = Default::default();
        self.session.txn.note_further_reads();
        let (level, is_ahead, scope) = (self.attempt.level_for_code, self.attempt.calls_ahead, self.scope());
        let (reads, is_for_write) = (scope.reads.clone(), scope.writes() || level.is_some());
        let frame = self.nest();
        level.into_iter().for_each(|level| frame.session.read_at(level));
        let nesting = &mut frame.session.transaction.nesting;
        (nesting.depth, nesting.reads) = (nesting.depth + 1, Some(reads));
        nesting.is_for_write |= is_for_write;
        nesting.is_called_ahead |= is_ahead;
        Ok(frame)
    }
}
