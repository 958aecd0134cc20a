//! A body that only computes a value from its arguments.

use std::sync::Arc;

use lg_catalog::Variables;
use lg_syntax::ast::{self, Command, Data, Expr};
use lg_value::Type;

use crate::builder::{OF_TRIGGERS, parts_of};
use crate::code::{Code, Source, Sql, Step};

/// Branches that join again are copied, so their number could double with each `IF`.
const MAX_PARTS: usize = 64;

/// Its expressions read the routine's parameters as `$1` and so on.
pub enum Formula {
    Value(Expr),
    If(Expr, Box<[Formula; 2]>),
}

/// A statement's text, and the names and types of its own parameters.
type Typed<'a> = (&'a str, Option<Arc<Variables>>, Vec<Type>);

impl Formula {
    /// Whether it names a user's type.
    pub fn names_type(&self) -> bool {
        self.any_part(is_cast_to_own_type)
    }

    pub fn any_part(&self, test: impl Fn(&Expr) -> bool) -> bool {
        self.exprs().into_iter().any(|own| ast::any_expr(own, &test))
    }

    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Formula::Value(value) => vec![value],
            Formula::If(condition, branches) => {
                [vec![condition], branches[0].exprs(), branches[1].exprs()].concat()
            }
        }
    }
}

impl Code {
    /// If it is a trigger's body that only assigns to fields of `NEW`, and returns that: each field with its value. Those
    /// read nothing but the columns of `old` and `new`.
    pub fn assignments(&self) -> Option<Vec<(String, Expr)>> {
        let mut all = Vec::new();
        for (place, step) in self.steps.iter().enumerate().take(MAX_PARTS) {
            match step {
                Step::Jump { to, .. } if self.labels[*to] == place + 1 => {}
                Step::Assign { target: Source { slot: 0, field: Some(field) }, index: None, value } => {
                    all.push((field.clone(), over_rows(self.expression(value)?)?))
                }
                Step::Return(Some(value)) => {
                    return (self.expression(value)? == Expr::Param(1)).then_some(all);
                }
                _ => break,
            }
        }
        None
    }

    /// Of a body in SQL whose parameters have these `types`.
    pub fn first_statement(&self, types: &[Option<Type>]) -> Option<Typed<'_>> {
        let (Step::ReturnRows(sql) | Step::Discard(sql)) = self.steps.first()? else { return None };
        let type_of = |Source { slot, field }: &Source| match (types.get(*slot)?.as_ref()?, field) {
            (Type::Record(fields), Some(name)) => {
                Some(fields[fields.names().position(|own| own == *name)?].clone())
            }
            (ty, field) => field.is_none().then(|| ty.clone()),
        };
        let params = sql.sources.iter().map(|own| own.as_ref().and_then(type_of).unwrap_or(Type::Void));
        Some((&sql.text, sql.variables.clone(), params.collect()))
    }

    pub fn formula(&self) -> Option<Formula> {
        self.formula_from(0, &mut (0..MAX_PARTS))
    }

    fn formula_from(&self, step: usize, room: &mut std::ops::Range<usize>) -> Option<Formula> {
        room.next()?;
        match &self.steps[step] {
            Step::Return(Some(value)) | Step::ReturnRows(value) => self.expression(value).map(Formula::Value),
            Step::Jump { to, .. } => self.formula_from(self.labels[*to], room),
            Step::Unless { condition, to } => {
                let branches =
                    [self.formula_from(step + 1, room)?, self.formula_from(self.labels[*to], room)?];
                Some(Formula::If(self.expression(condition)?, branches.into()))
            }
            _ => None,
        }
    }

    fn expression(&self, sql: &Sql) -> Option<Expr> {
        let Command::Data(data) = lg_syntax::parse(&sql.text).ok()? else { return None };
        let Data::Query(query @ ast::Query { body: ast::Body::Select(select), .. }) = &*data else {
            return None;
        };
        let [ast::Output::Expr { expr, .. }] = &select.outputs[..] else { return None };
        let bare = ast::Select { outputs: select.outputs.clone(), ..Default::default() };
        if *query != bare.into() || sql.sources.iter().flatten().any(|own| own.slot >= self.parameters) {
            return None;
        }
        let (mut expr, names) = (expr.clone(), sql.variables.as_ref().map_or(&[][..], |own| &own.names));
        ast::rewrite(&mut expr, |part| {
            if let Expr::Column(name) = part
                && let Some(place) = names.iter().position(|own| *own == parts_of(name))
                && let Some(Source { slot, field }) = &sql.sources[place]
            {
                *part = field
                    .iter()
                    .fold(Expr::Param(slot + 1), |row, name| Expr::Field(row.into(), name.clone()));
            }
        });
        Some(expr)
    }
}

/// Turns the fields of a trigger's first two parameters into columns.
fn over_rows(mut value: Expr) -> Option<Expr> {
    if ast::any_expr(&value, |part| matches!(part, Expr::Column(_)) || is_cast_to_own_type(part)) {
        return None;
    }
    ast::rewrite(&mut value, |part| {
        if let Expr::Field(row, name) = part
            && let Expr::Param(number @ 1..=2) = **row
        {
            let qualifier = vec![OF_TRIGGERS[number - 1].into()];
            *part = Expr::Column(ast::Name { qualifier, ..ast::Name::new(&*name) });
        }
    });
    (!ast::any_expr(&value, |part| matches!(part, Expr::Param(_)))).then_some(value)
}

fn is_cast_to_own_type(part: &Expr) -> bool {
    matches!(part, Expr::Cast(_, to) if !to.name.builtin().is_some_and(lg_value::missing::is_type))
}
