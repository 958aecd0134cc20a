//! What `EXPLAIN` shows of a shortcut: its lookups, in the order in which they run.

use std::sync::atomic::Ordering::Relaxed;

use lg_catalog::Table;

use super::{Shortcut, Step};
use crate::plan::{Access, Op};

impl Access {
    pub fn describe(&self, table: &Table) -> String {
        let through = self.index.as_ref().map_or(table.key_name(), |index| &index.name);
        let filtered = if self.exact { "" } else { ", then filter" };
        format!("Lookup on {} using {through}: {}{filtered}", table.name, self.reach().name())
    }
}

impl Shortcut {
    /// Of several ways, it shows the one that was last found best.
    pub fn describe(&self) -> Vec<String> {
        describe(&self.steps)
    }
}

fn describe(steps: &[Step]) -> Vec<String> {
    let mut lines = Vec::new();
    for step in steps {
        let mut inner = step.inner();
        match step {
            Step::Choice { best, .. } => inner = vec![inner[best.load(Relaxed)]],
            Step::Walk(walk) => {
                let stops = if walk.enough.is_some() { ", until it has enough" } else { "" };
                let alone = if walk.access.covers { ", index only" } else { "" };
                let skips = if walk.distinct.is_some() { ", skipping to each value" } else { "" };
                lines.push(walk.access.describe(&walk.table) + skips + alone + stops)
            }
            _ => {}
        }
        lines.extend(inner.into_iter().flat_map(describe));
        match step {
            Step::Over { op: Op::Aggregate(_), .. } => lines.push("Aggregate".into()),
            Step::Over { op: Op::Sort { .. }, .. } => lines.push("Sort".into()),
            _ => {}
        }
    }
    lines
}
