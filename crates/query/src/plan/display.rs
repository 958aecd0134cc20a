//! Plans in words, for `EXPLAIN`.

use std::sync::Arc;

use lg_catalog::Table;
use lg_types::KeyRange;
use lg_value::{Arithmetic, Comparison, Expr, Kind, Value};

use super::{JoinKind, Names, Op, Plan, Route, Source, Steering, expr};

const LONGEST_SHOWN_BYTES: usize = 16 << 10;

/// One line for each operator. `note` gives what to append to it.
pub fn describe(
    plan: &Plan,
    names: &Names,
    tables: &[Arc<Table>],
    note: &dyn Fn(&Plan) -> String,
) -> Vec<String> {
    let mut lines = vec![format!("{}  {}", Writer { names, tables }.op(&plan.op), note(plan))];
    let inputs = plan.inputs.iter().map(|input| describe(input, names, tables, note));
    let nested =
        plan.op.nested().map(|plan| describe(plan, names, tables, &|_| "(planned on each run)".into()));
    lines.extend(inputs.chain(nested).flatten().map(|line| format!("  {line}")));
    lines
}

struct Writer<'a> {
    names: &'a Names,
    tables: &'a [Arc<Table>],
}

impl Writer<'_> {
    fn op(&self, op: &Op) -> String {
        let clause =
            |word: &str, text: String| if text.is_empty() { text } else { format!(" {word} {text}") };
        let defined =
            || op.defined().iter().map(|column| self.names.name(column.id)).collect::<Vec<_>>().join(", ");
        match op {
            Op::Scan(scan) => {
                let whole = scan.ranges == [KeyRange::default()];
                let sieved = scan.sieves.iter().flat_map(|(_, keys)| keys);
                format!(
                    "{} {} ({}){}{}",
                    if whole { "Scan" } else { "Range scan" },
                    self.tables[scan.table].name,
                    defined(),
                    clause("where", self.list(&scan.filter, " AND ")),
                    clause("with join filter on", self.list(sieved, ", "))
                )
            }
            Op::Held(held) => match &held.source {
                Source::System { schema, name } => format!("System table {schema}.{name}"),
                Source::Shared(_) => "WITH query, run once".into(),
                Source::Working(_) => "Rows of the last round".into(),
                Source::Cases => "Values of the outer rows".into(),
            },
            Op::Reuse(reuse) => format!("Reuse {} ({})", reuse.number + 1, defined()),
            Op::Leaders(own) => format!(
                "Candidates for the first {}{}",
                own.rows,
                clause("by", self.list(&own.partition, ", "))
            ),
            Op::Values { .. } => "Values".into(),
            Op::Series { .. } => "Series".into(),
            Op::Filter(conditions) => format!("Filter {}", self.list(conditions, " AND ")),
            Op::Compute(_) => format!("Compute {}", self.list(op.exprs(), ", ")),
            Op::Expand { .. } => format!("Expand {}", defined()),
            Op::Join(join) => {
                let keys = join.keys.iter().map(|[a, b]| expr::compare(Comparison::Eq, a.clone(), b.clone()));
                let on: Vec<_> = keys.chain(join.on.iter().cloned()).collect();
                let method = if join.keys.is_empty() { "loop" } else { "hash" };
                format!("{} {method} join{}", kind(&join.kind), clause("on", self.list(&on, " AND ")))
            }
            Op::Apply { kind: how, .. } => format!("{} join to a subquery for each row", kind(how)),
            Op::Aggregate(aggregate) => format!(
                "{}{}",
                if aggregate.partial { "Partial aggregate" } else { "Aggregate" },
                clause("by", self.list(aggregate.keys.iter().map(|(_, key)| key), ", "))
            ),
            Op::Window(window) => {
                format!("Window {}{}", defined(), clause("by", self.list(&window.partition, ", ")))
            }
            Op::Sort { keep, .. } => format!(
                "Sort by {}{}",
                self.list(op.exprs(), ", "),
                keep.map(|rows| format!(", keeping {rows}")).unwrap_or_default()
            ),
            Op::Limit { offset, count } => format!("Limit {} offset {}", self.expr(count), self.expr(offset)),
            Op::Lock(_) => "Lease rows".into(),
            Op::Write(write) => format!("Write {}", write.table.name),
            Op::Union { .. } => "Union".into(),
            Op::Recursive(_) => "Recursive union".into(),
            Op::Exchange(Route::Gather) => "Gather".into(),
            Op::Exchange(Route::Sorted) => "Gather sorted runs".into(),
            Op::Exchange(Route::Broadcast) => "Broadcast".into(),
            Op::Exchange(Route::Hash { keys, steering, grain }) => {
                let hot = match steering {
                    Steering::None if *grain > 0 => format!(", in stretches of {}", 1 << grain),
                    Steering::None => String::new(),
                    Steering::Home(homes) => {
                        format!(", to the nodes that store {} ranges of it", homes.stretches())
                    }
                    Steering::Stay(keys) => format!(", leaving {} hot keys in place", keys.len()),
                    Steering::Copy(keys) => format!(", copying {} hot keys to all", keys.len()),
                };
                format!("Shuffle by {}{hot}", self.list(keys, ", "))
            }
        }
    }

    fn list<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>, separator: &str) -> String {
        exprs.into_iter().map(|expr| self.expr(expr)).collect::<Vec<_>>().join(separator)
    }

    fn expr(&self, expr: &Expr) -> String {
        let infix = |op: &str| format!("({})", self.list(&expr.args, &format!(" {op} ")));
        let call = |name: &str| format!("{name}({})", self.list(&expr.args, ", "));
        match &expr.kind {
            Kind::Const(Value::Null) => "NULL".into(),
            Kind::Const(value) if expr.ty.is_number() => value.to_string(),
            Kind::Const(value) if value.bytes() > LONGEST_SHOWN_BYTES => format!("a {} constant", expr.ty),
            Kind::Const(value) => format!("'{}'", value.to_string().escape_debug()),
            Kind::Column(id) => self.names.name(*id).into(),
            Kind::Param(index) => format!("${}", index + 1),
            Kind::External(expr::ONLY_ROW) => call("only_row"),
            Kind::External(_) => call("session_function"),
            Kind::Cast(_) => format!("{}::{}", self.list(&expr.args, ""), expr.ty),
            Kind::Arithmetic(op) => infix(arithmetic(*op)),
            Kind::Compare(op) => infix(comparison(*op)),
            Kind::Quantified { op, any } => {
                infix(&format!("{} {}", comparison(*op), if *any { "ANY" } else { "ALL" }))
            }
            Kind::Distinct => infix("IS DISTINCT FROM"),
            Kind::And => infix("AND"),
            Kind::Or => infix("OR"),
            Kind::Call(function) if function.name().starts_with(char::is_alphabetic) => call(function.name()),
            Kind::Call(function) if expr.args.len() == 2 => infix(function.name()),
            Kind::Call(function) => call(function.name()),
            other => call(&format!("{other:?}")),
        }
    }
}

fn kind(kind: &JoinKind) -> String {
    match kind {
        JoinKind::Mark(_) => "Mark".into(),
        JoinKind::Try(_) => "Guarded".into(),
        JoinKind::Best { rows, .. } => format!("Best {rows}"),
        _ => format!("{kind:?}"),
    }
}

fn arithmetic(op: Arithmetic) -> &'static str {
    ["+", "-", "*", "/", "%"][op as usize]
}

fn comparison(op: Comparison) -> &'static str {
    ["=", "<>", "<", "<=", ">", ">="][op as usize]
}
