//! Finds the keys that a query may read. It needs a snapshot of those, and at SERIALIZABLE it leases them.

use std::sync::Arc;

use lg_catalog::Table;
use lg_types::KeyRange;
use lg_value::{Expr, Inputs, Value};

use super::{fold, push};
use crate::eval::Evaluator;
use crate::plan::{Op, Plan, Scan, expr};

pub struct Reads<'a> {
    pub params: &'a [Value],
    pub tables: &'a [Arc<Table>],
    pub eval: &'a Evaluator,
    pub found: Vec<(Arc<Table>, KeyRange)>,
}

impl Reads<'_> {
    pub fn add_simplified(&mut self, plan: &Plan) {
        for node in plan.nodes() {
            if let Op::Scan(scan) = &node.op {
                self.add(scan, scan.ranges.clone());
            }
            node.op.nested().into_iter().for_each(|nested| self.add_unsimplified(nested));
        }
    }

    /// A nested or shared plan is simplified only when it runs. Until then, only a filter on the scan itself narrows that.
    pub fn add_unsimplified(&mut self, plan: &Plan) {
        match (&plan.op, &plan.inputs[..]) {
            (Op::Scan(scan), _) if scan.filter.is_empty() => self.add(scan, scan.ranges.clone()),
            (Op::Scan(_), _) | (Op::Filter(_), [Plan { op: Op::Scan(_), .. }]) => {
                self.add_filtered(plan.clone())
            }
            (op, inputs) => op.nested().into_iter().chain(inputs).for_each(|own| self.add_unsimplified(own)),
        }
    }

    fn add_filtered(&mut self, mut filter: Plan) {
        let Reads { params, tables, eval, .. } = *self;
        filter.each_expr(&mut |expr| expr.rewrite(&mut |expr| fold(expr, params, eval)));
        let outer = filter.outer_ids();
        push(filter, Vec::new()).each_node(&mut |node| {
            let Op::Scan(scan) = &mut node.op else { return };
            let conditions = scan.filter.iter().flat_map(Expr::conjuncts);
            scan.filter = conditions.filter(|own| !expr::reads(own, &outer)).cloned().collect();
            let inputs = Inputs { row: &[], params, context: &eval.context };
            self.add(scan, scan.by_key(&tables[scan.table]).ranges(&inputs));
        });
    }

    fn add(&mut self, scan: &Scan, ranges: Vec<KeyRange>) {
        self.found.extend(ranges.into_iter().map(|range| (self.tables[scan.table].clone(), range)));
    }
}
