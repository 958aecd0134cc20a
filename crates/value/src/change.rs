//! A one-row statement, in a form that runs at the row's owner.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {}
