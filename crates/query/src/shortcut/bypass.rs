//! Which shortcuts a part of a statement has: one for all of it, or some for pieces that the engine then takes in.

use std::sync::{Arc, OnceLock};

use lg_types::{HashMap, Result, TableId};
use lg_value::{Env, Expr, Kind, Type, Value};
use parking_lot::Mutex;

use super::allowance::Allowance;
use super::{MAX_OPERATORS, Shortcut};
use crate::optimize::push;
use crate::plan::{Op, Plan, Rooted, Scan, Source, expr};
use crate::{Common, Part};

/// Each may double the plans that are kept.
const MAX_SWITCHES: usize = 8;

/// The ways around the engine, or around its scans.
pub struct Bypass {
    pub whole: Option<Shortcut>,
    root: Rooted,
    /// Planned when first needed.
    pieces: OnceLock<Option<Pieces>>,
}

/// The engine runs `rest`, which reads each shortcut's rows as the shared query of that number.
pub struct Pieces {
    pub shortcuts: Vec<(usize, Shortcut)>,
    pub rest: Arc<Part>,
    /// One shortcut reads all that is stored, so nothing else needs its snapshot.
    pub is_one_read: bool,
}

/// A part's bypass for each way that its *switches* come out. Those are the conditions that read no row, as in
/// `$1 IS NULL OR customer = $1`, and they decide which indexes can be used.
#[derive(Default)]
pub struct Bypasses {
    general: Option<Arc<Bypass>>,
    switches: Vec<Expr>,
    cases: Mutex<Cases>,
    unreadable: Vec<TableId>,
}

/// They are planned as they are met, and kept with the statement, so they share one allowance.
#[derive(Default)]
struct Cases {
    planned: HashMap<Vec<bool>, Arc<Bypass>>,
    allowance: Allowance,
}

fn scans(plan: &Plan) -> Vec<&Scan> {
    plan.ops().into_iter().filter_map(|op| if let Op::Scan(scan) = op { Some(scan) } else { None }).collect()
}

impl Bypass {
    fn of(root: Rooted, common: &Common, unreadable: &[TableId], allowance: &mut Allowance) -> Arc<Bypass> {
        Arc::new(Bypass {
            whole: Shortcut::within(allowance, &root, &common.tables, unreadable),
            root,
            pieces: OnceLock::new(),
        })
    }

    /// For when there is no way for the whole of `part`, or that has read too much.
    pub fn pieces(&self, part: &Part) -> Option<&Pieces> {
        self.pieces.get_or_init(|| self.plan_pieces(&part.common, &part.bypasses.unreadable)).as_ref()
    }

    fn plan_pieces(&self, common: &Common, unreadable: &[TableId]) -> Option<Pieces> {
        let all = scans(&self.root.plan);
        let has_index = all.iter().any(|scan| !common.tables[scan.table].indexes.is_empty());
        (has_index && (self.whole.is_none() || all.len() > 1)).then_some(())?;
        let mut plan = push(self.root.plan.clone(), Vec::new());
        let mut read = expr::ids(plan.ops().into_iter().flat_map(Op::exprs));
        read.extend(self.root.columns.iter().map(|column| column.id));
        let (mut shared, mut shortcuts) = (common.shared.clone(), Vec::new());
        let mut allowance = Allowance::of(&plan);
        plan.each_node(&mut |node| {
            // Its joins by lookup have been tried.
            if allowance.is_spent() || (self.whole.is_some() && scans(node).len() > 1) {
                return;
            }
            let columns: Vec<_> = node.columns().into_iter().filter(|own| read.contains(&own.id)).collect();
            let mut piece = Rooted { plan: node.clone(), columns };
            let found = Shortcut::within(&mut allowance, &piece, &common.tables, unreadable);
            if let Some(shortcut) = found.filter(|own| !own.only_saves_the_start) {
                *node = Plan::held(Source::Shared(shared.len()), &piece.columns);
                shortcuts.push((shared.len(), shortcut));
                piece.take();
                shared.push(piece);
            }
        });
        let is_one_read = shortcuts.len() == 1
            && scans(&plan).is_empty()
            && shared.iter().all(|own| scans(&own.plan).is_empty());
        let common = Arc::new(Common { shared, tables: common.tables.clone(), names: common.names.clone() });
        let rest = Arc::new(Part::new(Rooted { plan, columns: self.root.columns.clone() }, common));
        (!shortcuts.is_empty()).then_some(Pieces { shortcuts, rest, is_one_read })
    }
}

/// Puts in each switch's place what `settle` makes of it. NULL is as good as false there.
fn settle_switches(plan: &mut Plan, settle: &mut impl FnMut(&Expr) -> Option<bool>) {
    fn visit(condition: &mut Expr, settle: &mut impl FnMut(&Expr) -> Option<bool>) {
        let truth = |expr: &Expr| expr::as_constant(expr).map(|value| *value == Value::Bool(true));
        let settled = match condition.kind {
            Kind::Const(Value::Bool(true)) => None,
            _ if condition.is_stable() => settle(condition),
            Kind::And | Kind::Or => {
                let decisive = condition.kind == Kind::Or;
                condition.args.iter_mut().for_each(|arg| visit(arg, settle));
                condition.args.retain(|arg| truth(arg) != Some(!decisive));
                let is_decided = condition.args.iter().any(|arg| truth(arg).is_some());
                if is_decided { Some(decisive) } else { condition.args.is_empty().then_some(!decisive) }
            }
            _ => None,
        };
        if let Some(truth) = settled {
            *condition = Expr::constant(truth, Type::Bool);
        }
    }
    /// As in `a = COALESCE($1, a)`, or `ORDER BY CASE WHEN $1 THEN a END`.
    fn take_branch(part: &mut Expr, settle: &mut impl FnMut(&Expr) -> Option<bool>) -> Option<()> {
        let (switch, width) = match (&part.kind, &part.args[..]) {
            (Kind::Case, [condition, _, _, ..]) if condition.is_stable() => (condition.clone(), 2),
            (Kind::Coalesce, [first, _, ..]) if first.is_stable() => {
                (expr::not(expr::is_null(first.clone())), 1)
            }
            _ => return None,
        };
        (!part.is_stable()).then_some(())?;
        if settle(&switch)? {
            *part = part.args.swap_remove(width - 1);
        } else if part.args.len() == width + 1 {
            *part = part.args.pop()?;
        } else {
            part.args.drain(..width);
        }
        Some(())
    }
    plan.each_op(&mut |op| {
        for whole in op.exprs_mut() {
            whole.rewrite(&mut |part| while take_branch(part, settle).is_some() {});
        }
        if let Op::Filter(_) | Op::Scan(_) | Op::Join(_) = op {
            op.exprs_mut().into_iter().for_each(|condition| visit(condition, settle));
        }
    });
}

impl Part {
    /// They read through none of the `unreadable` indexes.
    pub fn plan_bypasses(&mut self, unreadable: &[TableId]) {
        if self.root.plan.ops().len() > MAX_OPERATORS || scans(&self.root.plan).is_empty() {
            return;
        }
        let mut switches = Vec::new();
        settle_switches(&mut self.root.plan.clone(), &mut |switch| {
            switches.extend(
                (switches.len() < MAX_SWITCHES && !switches.contains(switch)).then(|| switch.clone()),
            );
            None
        });
        let allowance = Allowance::of(&self.root.plan);
        let general = Some(Bypass::of(self.root.clone(), &self.common, unreadable, &mut allowance.clone()));
        let cases = Mutex::new(Cases { planned: HashMap::default(), allowance });
        self.bypasses = Bypasses { general, switches, cases, unreadable: unreadable.into() };
    }

    /// Whether lookups may answer all of it.
    pub fn has_shortcut(&self) -> bool {
        let Bypasses { general, switches, .. } = &self.bypasses;
        general.as_ref().is_some_and(|own| own.whole.is_some() || !switches.is_empty())
    }

    /// For the parameters of `env`.
    pub fn bypass(&self, env: &dyn Env) -> Option<Arc<Bypass>> {
        let Bypasses { general, switches, cases, unreadable } = &self.bypasses;
        let case = switches.iter().map(|switch| switch.is_true(env)).collect::<Result<Vec<_>>>();
        let Some(case) = case.ok().filter(|case| !case.is_empty()) else { return general.clone() };
        let Cases { planned, allowance } = &mut *cases.lock();
        if !planned.contains_key(&case) && !allowance.is_spent() {
            let mut root = self.root.clone();
            settle_switches(&mut root.plan, &mut |own| {
                Some(case[switches.iter().position(|known| known == own)?])
            });
            let bypass = Bypass::of(root, &self.common, unreadable, allowance);
            planned.extend((!allowance.is_spent()).then(|| (case.clone(), bypass)));
        }
        planned.get(&case).or(general.as_ref()).cloned()
    }
}
