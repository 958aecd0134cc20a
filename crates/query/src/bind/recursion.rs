//! Where a query in `WITH RECURSIVE` may name itself and its neighbours.

use lg_syntax::ast::{self, Body, Candidates, JoinKind, SetOperator, Visitor, Walk};
use lg_types::{Result, error};

use super::refuse;

/// How often `node` names the relation `name`.
pub fn mentions(node: &dyn Walk, name: &str) -> usize {
    struct Mentions<'a>(&'a str, usize);
    impl Visitor for Mentions<'_> {
        fn item(&mut self, item: &ast::FromItem) {
            self.1 += usize::from(
                matches!(&item.source, ast::Source::Relation(name) if name.bare() == Some(self.0)),
            );
        }
    }
    let mut mentions = Mentions(name, 0);
    node.walk(&mut mentions);
    mentions.1
}

/// Queries are bound in order, so the name of a later one would be taken for a table's.
pub fn check_order(query: &ast::NamedQuery, later: &[ast::NamedQuery]) -> Result<()> {
    let names_later = later.iter().any(|later| mentions(query, &later.alias.name) > 0);
    refuse([(names_later, "a WITH query that names a later one")])
}

/// A round sees only the rows of the round before. Anything that needs them all, or acts on their absence,
/// would give a wrong answer or never end.
pub fn check_references(query: &ast::Query, name: &str) -> Result<()> {
    let mut found = Misuse { name, place: None, redefined: false };
    query.walk(&mut found);
    refuse([(found.redefined, "a WITH query inside a recursive one of the same name")])?;
    let place = match &query.body {
        Body::SetOperation { operator: SetOperator::Union, left, right, .. } => match found.place {
            _ if mentions(left, name) > 0 => Some("within its non-recursive term"),
            None if mentions(right, name) > 1 => Some("more than once"),
            place => place,
        },
        _ => None,
    };
    place.map_or(Ok(()), |place| {
        Err(error!(INVALID_RECURSION, "recursive reference to query \"{name}\" must not appear {place}"))
    })
}

struct Misuse<'a> {
    name: &'a str,
    place: Option<&'static str>,
    redefined: bool,
}

impl Misuse<'_> {
    fn forbid(&mut self, node: &dyn Walk, place: &'static str) {
        if self.place.is_none() && mentions(node, self.name) > 0 {
            self.place = Some(place);
        }
    }
}

impl Visitor for Misuse<'_> {
    fn expr(&mut self, expr: &ast::Expr) {
        if let ast::Expr::Subquery(_, query) | ast::Expr::Quantified { right: Candidates::Query(query), .. } =
            expr
        {
            self.forbid(query, "within a subquery");
        }
    }

    fn item(&mut self, item: &ast::FromItem) {
        let ast::Source::Join(join) = &item.source else { return };
        if matches!(join.kind, JoinKind::Right | JoinKind::Full) {
            self.forbid(&join.left, "within an outer join");
        }
        if matches!(join.kind, JoinKind::Left | JoinKind::Full) {
            self.forbid(&join.right, "within an outer join");
        }
    }

    fn query(&mut self, query: &ast::Query) {
        self.redefined |=
            query.with.iter().flat_map(|with| &with.queries).any(|own| own.alias.name == self.name);
        match &query.body {
            Body::SetOperation { operator: SetOperator::Intersect, all: true, .. } => {
                self.forbid(&query.body, "within INTERSECT")
            }
            Body::SetOperation { operator: SetOperator::Except, all, right, .. } => {
                self.forbid(if *all { &query.body } else { right }, "within EXCEPT")
            }
            _ => {}
        }
    }
}
