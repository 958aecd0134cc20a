//! Casts.
#![allow(unused_variables)]

use lg_types::Result;
use serde::{Deserialize, Serialize};

use crate::{Context, Type, Value};

/// How freely a type may be converted. Each allows all that the earlier ones do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Coercion {
    /// For an operator or function.
    Implicit,
    /// For storing in a column. A string that is too long is an error.
    Assignment,
    /// `CAST`. A string that is too long is cut.
    Explicit,
}

impl Value {
    pub fn cast(self, from: &Type, to: &Type, how: Coercion, context: &Context) -> Result<Value> {
        todo!()
    }
}
