//! Functions.

use serde::{Deserialize, Serialize};

/// One overload of a built-in function or operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Function(u32);

impl Function {
    /// As SQL spells it: `lower`, `||`, `~~` (LIKE), `extract`.
    pub fn name(self) -> &'static str {
        todo!()
    }

    /// Two calls with the same arguments may differ.
    pub fn is_volatile(self) -> bool {
        todo!()
    }
}
