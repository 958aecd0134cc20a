//! Divides a statement between the query engine and the session.
//!
//! The parts of an expression that the session cannot evaluate are lifted into a query's select list, and
//! the expression names those columns in their place.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};

use lg_types::{Result, error};
use sqlparser::ast::{self, Expr, Visit, VisitMut};

use crate::syntax;

/// The protocol counts parameters in 16 bits.
const MAX_PARAMS: usize = u16::MAX as usize;

/// No statement can spell this name, since its text cannot hold a zero byte.
pub fn lifted_name(number: usize) -> ast::Ident {
    ast::Ident::with_quote('"', format!("\0{number}"))
}

pub fn is_lifted(name: &str) -> bool {
    name.starts_with('\0')
}

/// A walk is compiled once for each type of visitor, over the whole grammar, so these take `dyn` closures.
struct Walker<F>(F);

impl ast::Visitor for Walker<&mut dyn FnMut(&Expr) -> bool> {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if self.0(expr) { Break(()) } else { Continue(()) }
    }
}

impl ast::VisitorMut for Walker<&mut dyn FnMut(&mut Expr)> {
    type Break = Infallible;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        name_arguments(expr);
        self.0(expr);
        Continue(())
    }
}

pub fn any_expr(node: &impl Visit, mut test: impl FnMut(&Expr) -> bool) -> bool {
    node.visit(&mut Walker(&mut test as &mut dyn FnMut(&Expr) -> bool)).is_break()
}

pub fn each_expr(node: &impl Visit, mut visit: impl FnMut(&Expr)) {
    any_expr(node, |expr| {
        visit(expr);
        false
    });
}

/// Visits expressions from the outside in. What `change` puts in an expression's place is visited next.
pub fn rewrite(node: &mut impl VisitMut, mut change: impl FnMut(&mut Expr)) {
    let Continue(()) = node.visit(&mut Walker(&mut change as &mut dyn FnMut(&mut Expr)));
}

/// The parser holds the `name` of `name => value` as an expression, which would pass for a column.
fn name_arguments(expr: &mut Expr) {
    let Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = expr else { return };
    for argument in &mut list.args {
        if let ast::FunctionArg::ExprNamed { name: Expr::Identifier(name), arg, operator } = argument {
            *argument =
                ast::FunctionArg::Named { name: name.clone(), arg: arg.clone(), operator: operator.clone() };
        }
    }
}

/// Positions of the parameters that `node` names.
pub fn params_in(node: &impl Visit) -> BTreeSet<usize> {
    let mut found = BTreeSet::new();
    each_expr(node, |expr| {
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr {
            found.extend(
                name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok()?.checked_sub(1)),
            );
        }
    });
    found
}

pub fn count_params(statement: &ast::Statement) -> Result<usize> {
    match params_in(statement).last() {
        Some(&last) if last >= MAX_PARAMS => {
            Err(error!(LIMIT_EXCEEDED, "a statement can have at most {MAX_PARAMS} parameters"))
        }
        last => Ok(last.map_or(0, |last| last + 1)),
    }
}

pub fn is_subquery(expr: &Expr) -> bool {
    match expr {
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => true,
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } => matches!(**right, Expr::Subquery(_)),
        Expr::Function(function) => matches!(function.args, ast::FunctionArguments::Subquery(_)),
        _ => false,
    }
}

/// The columns to add to a query's select list.
#[derive(Default)]
pub struct Lifted(pub Vec<ast::SelectItem>);

impl Lifted {
    /// Returns the position of the new column among these.
    pub fn push(&mut self, expr: Expr) -> usize {
        self.0.push(ast::SelectItem::ExprWithAlias { expr, alias: lifted_name(self.0.len()) });
        self.0.len() - 1
    }

    /// Lifts the outermost expressions that pass `test`.
    pub fn lift(&mut self, node: &mut impl VisitMut, test: impl Fn(&Expr) -> bool) {
        rewrite(node, |expr| {
            if test(expr) {
                let name = Expr::Identifier(lifted_name(self.0.len()));
                self.push(std::mem::replace(expr, name));
            }
        });
    }

    /// As [`Lifted::lift`], and the list's columns keep their headings.
    pub fn lift_from_list(&mut self, items: &mut [ast::SelectItem], test: impl Fn(&Expr) -> bool) {
        for item in items {
            if let ast::SelectItem::UnnamedExpr(expr) = item {
                let alias = ast::Ident::with_quote('"', lg_bind::column_name(expr));
                *item = ast::SelectItem::ExprWithAlias { expr: expr.clone(), alias };
            }
            self.lift(item, &test);
        }
    }
}

/// `SELECT` with an empty list, to be filled in.
pub fn blank_query(with: Option<ast::With>) -> Result<ast::Query> {
    let mut query = ast::Query { with, ..syntax::query("SELECT 1")? };
    select_of(&mut query).into_iter().for_each(|select| select.projection.clear());
    Ok(query)
}

pub fn select_of(query: &mut ast::Query) -> Option<&mut ast::Select> {
    if let ast::SetExpr::Select(select) = &mut *query.body { Some(select) } else { None }
}
