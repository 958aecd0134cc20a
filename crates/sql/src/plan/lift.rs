//! Divides a statement between the query engine and the session.
//!
//! The parts of an expression that the session cannot evaluate are lifted into a query's select list, and
//! the expression names those columns in their place.

use std::collections::BTreeSet;

use lg_syntax::ast::{self, Expr, Walk, WalkMut, each_expr, rewrite};
use lg_types::{Result, error};

/// The protocol counts parameters in 16 bits.
const MAX_PARAMS: usize = u16::MAX as usize;

/// No statement can spell this name, since its text cannot hold a zero byte.
pub fn lifted_name(number: usize) -> String {
    format!("\0{number}")
}

pub fn is_lifted(name: &str) -> bool {
    name.starts_with('\0')
}

/// Positions of the parameters that `node` names.
pub fn params_in(node: &impl Walk) -> BTreeSet<usize> {
    let mut found = BTreeSet::new();
    each_expr(node, |expr| {
        if let Expr::Param(number) = expr {
            found.extend(number.checked_sub(1));
        }
    });
    found
}

pub fn count_params(statement: &ast::Data) -> Result<usize> {
    match params_in(statement).last() {
        Some(&last) if last >= MAX_PARAMS => {
            Err(error!(LIMIT_EXCEEDED, "a statement can have at most {MAX_PARAMS} parameters"))
        }
        last => Ok(last.map_or(0, |last| last + 1)),
    }
}

pub fn is_subquery(expr: &Expr) -> bool {
    matches!(expr, Expr::Subquery(..) | Expr::Quantified { right: ast::Candidates::Query(_), .. })
}

/// The columns to add to a query's select list.
#[derive(Default)]
pub struct Lifted(pub Vec<ast::Output>);

impl Lifted {
    /// Returns the position of the new column among these.
    pub fn push(&mut self, expr: Expr) -> usize {
        self.0.push(ast::Output::Expr { expr, alias: Some(lifted_name(self.0.len())) });
        self.0.len() - 1
    }

    /// Lifts the outermost expressions that pass `test`.
    pub fn lift(&mut self, node: &mut impl WalkMut, test: impl Fn(&Expr) -> bool) {
        rewrite(node, |expr| {
            if test(expr) {
                let name = Expr::Column(ast::Name::new(lifted_name(self.0.len())));
                self.push(std::mem::replace(expr, name));
            }
        });
    }

    /// As [`Lifted::lift`], and the list's columns keep their headings.
    pub fn lift_from_list(&mut self, items: &mut [ast::Output], test: impl Fn(&Expr) -> bool) {
        for item in items {
            if let ast::Output::Expr { expr, alias } = item {
                alias.get_or_insert_with(|| lg_bind::column_name(expr));
            }
            self.lift(item, &test);
        }
    }
}

pub fn select_of(query: &mut ast::Query) -> Option<&mut ast::Select> {
    if let ast::Body::Select(select) = &mut query.body { Some(select) } else { None }
}
