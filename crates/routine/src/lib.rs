//! The bodies of functions, procedures and `DO` blocks (journal/routines.md).
//!
//! A body in SQL or PL/pgSQL is compiled to [`Code`]: a flat list of steps, whose expressions and statements stay SQL
//! text. [`run`] takes the steps, and has a [`Machine`] run that text. A body that only computes a value is also a
//! [`Formula`], which the binder puts in its call's place.

mod builder;
mod code;
mod condition;
mod formula;
mod machine;
mod plpgsql;
mod raise;
mod run;
mod settings;
mod trigger_arguments;
mod variable;

use lg_catalog::{Language, Precedence, Routine};
use lg_types::Result;

use self::builder::Builder;
use self::code::Step;
pub use self::code::{Code, VariableType};
pub use self::condition::may_be_caught;
pub use self::formula::Formula;
pub use self::machine::{Answer, Level, Machine, Request, Shape, Wanted};
pub use self::run::run;

/// Fails for a mistake in the grammar. What is only unsupported fails once it is reached: see [`Code::refusals`].
pub fn compile(routine: &Routine) -> Result<Code> {
    let mut builder = Builder::for_routine(routine);
    match routine.language {
        Language::PlPgSql => plpgsql::compile(&routine.body, builder),
        Language::Sql => {
            builder.code.precedence = Some(Precedence::Column);
            let mut statements = lg_syntax::statements(&routine.body).peekable();
            while let Some(text) = statements.next() {
                let is_result = statements.peek().is_none() && !builder.returns_nothing;
                let sql = builder.statement(text.into())?;
                builder.push(if is_result { Step::ReturnRows(sql) } else { Step::Discard(sql) });
            }
            if builder.returns_nothing && !routine.is_procedure && !routine.returns_set {
                // Only PL/pgSQL gives an empty value.
                let null = builder.expression("NULL")?;
                builder.push(Step::Return(Some(null)));
            }
            Ok(builder.finish())
        }
    }
}

/// The body of `DO`.
pub fn compile_block(body: &str) -> Result<Code> {
    plpgsql::compile(body, Builder::for_block())
}
