//! The parts of a statement that the engine runs, and what they have in common.

use std::sync::Arc;

use lg_catalog::Table;
use lg_types::{Error, HashMap, Result};
use lg_value::Value;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::held::HeldRows;
use crate::plan::{Names, Plan, Rooted, Source};
use crate::shortcut::{Bypasses, Shortcut};

/// A whole query, or what is left of a statement below its session's operators. It is optimised for each run.
pub struct Part {
    pub root: Rooted,
    pub common: Arc<Common>,
    /// What the session should try first.
    pub(crate) bypasses: Bypasses,
    /// Gives only the first rows: as many as the parameter with this number says.
    pub head: Option<(usize, Shortcut)>,
}

impl Part {
    pub fn new(root: Rooted, common: Arc<Common>) -> Part {
        Part { root, common, bypasses: Bypasses::default(), head: None }
    }
}

/// What the operators of one statement refer to by number.
pub struct Common {
    /// One whose rows the session gives needs only its columns here.
    pub shared: Vec<Rooted>,
    pub tables: Vec<Arc<Table>>,
    pub names: Names,
}

impl Common {
    /// `plan`, and the shared plans that it reads, directly or not.
    pub fn with_shared<'a>(&'a self, plan: &'a Plan) -> Vec<&'a Plan> {
        let (mut plans, mut seen, mut next) = (vec![plan], Vec::new(), 0);
        while let Some(plan) = plans.get(next) {
            for index in plan.shared_reads() {
                if !seen.contains(&index) {
                    seen.push(index);
                    plans.push(&self.shared[index].plan);
                }
            }
            next += 1;
        }
        plans
    }
}

pub(crate) type Holds = Mutex<HashMap<Reading, Arc<OnceCell<Result<Arc<HeldRows>>>>>>;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Reading {
    pub source: Source,
    /// See [`crate::System::cheap_rows`].
    pub is_cheap: bool,
}

/// The results that all parts share in one execution of their statement.
#[derive(Clone, Default)]
pub struct Results {
    /// The rows of the shared queries that the session has run.
    pub given: HashMap<usize, Arc<Vec<Vec<Value>>>>,
    /// The errors of those that failed, which wait until something reads them.
    pub failed: HashMap<usize, Error>,
    pub(crate) held: Arc<Holds>,
    /// The queries that were shared as the statement ran. Their numbers count down from the highest.
    pub(crate) shared_late: Arc<Mutex<Vec<Rooted>>>,
}
