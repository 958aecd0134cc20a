//! Walks over a tree, to look at it or to change it.

use super::*;

/// Defines a visitor and the walk that calls it, over shared or over mutable references.
macro_rules! walk {
    ($Visitor:ident, $Walk:ident, $walk:ident $(, $mut:tt)?) => {
        pub trait $Visitor {
            /// Comes before the expression's parts.
            fn expr(&mut self, _: &$($mut)? Expr) {}
            /// Comes after the item's parts.
            fn item(&mut self, _: &$($mut)? FromItem) {}
            /// Comes after the query's parts.
            fn query(&mut self, _: &$($mut)? Query) {}
        }

        pub trait $Walk {
            fn $walk(&$($mut)? self, visitor: &mut dyn $Visitor);
        }

        const _: () = {
            macro_rules! node {
                ($ty:ty, |$node:pat_param, $visitor:ident| $body:expr) => {
                    impl $Walk for $ty {
                        fn $walk(&$($mut)? self, $visitor: &mut dyn $Visitor) {
                            let $node = self;
                            $body
                        }
                    }
                };
            }

            impl<T: $Walk> $Walk for Vec<T> {
                fn $walk(&$($mut)? self, visitor: &mut dyn $Visitor) {
                    for node in self {
                        node.$walk(visitor);
                    }
                }
            }

            impl<T: $Walk> $Walk for Option<T> {
                fn $walk(&$($mut)? self, visitor: &mut dyn $Visitor) {
                    if let Some(node) = self {
                        node.$walk(visitor);
                    }
                }
            }

            impl<T: $Walk> $Walk for Box<T> {
                fn $walk(&$($mut)? self, visitor: &mut dyn $Visitor) {
                    T::$walk(self, visitor);
                }
            }

            node!(Expr, |expr, v| {
                v.expr(expr);
                match expr {
                    Expr::Column(_) | Expr::Literal(..) | Expr::Param(_) | Expr::Default => {}
                    Expr::Cast(operand, _)
                    | Expr::Not(operand)
                    | Expr::IsNull { operand, .. }
                    | Expr::Is(operand, _)
                    | Expr::Field(operand, _)
                    | Expr::Collate(operand, _) => operand.$walk(v),
                    Expr::And(parts) | Expr::Or(parts) | Expr::Row(parts) | Expr::Array(parts) => parts.$walk(v),
                    Expr::Operator { left, right, .. } => each!($walk, v: left, right),
                    Expr::Distinct(left, right) => each!($walk, v: left, right),
                    Expr::In(operand, list) => each!($walk, v: operand, list),
                    Expr::Between { operand, low, high } => each!($walk, v: operand, low, high),
                    Expr::Quantified { left, right, .. } => each!($walk, v: left, right),
                    Expr::Case { operand, branches, otherwise } => each!($walk, v: operand, branches, otherwise),
                    Expr::Call(call) => call.$walk(v),
                    Expr::Subquery(_, query) => query.$walk(v),
                    Expr::Subscripts(operand, subscripts) => each!($walk, v: operand, subscripts),
                }
            });
            node!((Expr, Expr), |(when, then), v| each!($walk, v: when, then));
            node!(Candidates, |candidates, v| match candidates {
                Candidates::Array(array) => array.$walk(v),
                Candidates::Query(query) => query.$walk(v),
            });
            node!(Subscript, |subscript, v| match subscript {
                Subscript::Index(index) => index.$walk(v),
                Subscript::Slice(low, high) => each!($walk, v: low, high),
            });
            node!(Call, |call, v| each!($walk, v: call.args, call.order, call.filter, call.over));
            node!(Argument, |argument, v| argument.value.$walk(v));
            node!(SortBy, |item, v| item.expr.$walk(v));
            node!(Over, |over, v| match over {
                Over::Named(_) => {}
                Over::Window(window) => window.$walk(v),
            });
            node!((String, Window), |(_, window), v| window.$walk(v));
            node!(Window, |window, v| each!($walk, v: window.partition, window.order, window.frame));
            node!(Frame, |frame, v| each!($walk, v: frame.start, frame.end));
            node!(FrameBound, |bound, v| match bound {
                FrameBound::Preceding(offset) | FrameBound::Following(offset) => offset.$walk(v),
                FrameBound::CurrentRow => {}
            });

            node!(Query, |query, v| {
                each!($walk, v: query.with, query.body, query.order, query.limit, query.offset);
                v.query(query)
            });
            node!(With, |with, v| with.queries.$walk(v));
            node!(NamedQuery, |named, v| named.query.$walk(v));
            node!(Body, |body, v| match body {
                Body::Select(select) => select.$walk(v),
                Body::Values(rows) => rows.$walk(v),
                Body::Write(write) => write.$walk(v),
                Body::SetOperation { left, right, .. } => each!($walk, v: left, right),
            });
            node!(Select, |Select { distinct, outputs, from, filter, group_by, having, windows }, v| {
                each!($walk, v: distinct, outputs, from, filter, group_by, having, windows)
            });
            node!(Output, |output, v| match output {
                Output::Expr { expr, .. } => expr.$walk(v),
                Output::Star { .. } => {}
            });
            node!(Grouping, |grouping, v| match grouping {
                Grouping::Keys(keys) => keys.$walk(v),
                Grouping::Rollup(lists) | Grouping::Cube(lists) => lists.$walk(v),
                Grouping::Sets(sets) => sets.$walk(v),
            });
            node!(FromItem, |item, v| {
                match &$($mut)? item.source {
                    Source::Relation(_) => {}
                    Source::Subquery { query, .. } => query.$walk(v),
                    Source::Function { call, .. } => call.$walk(v),
                    Source::Join(join) => each!($walk, v: join.left, join.right, join.condition),
                }
                v.item(item)
            });
            node!(JoinCondition, |condition, v| match condition {
                JoinCondition::On(on) => on.$walk(v),
                JoinCondition::Cross | JoinCondition::Using(_) | JoinCondition::Natural(_) => {}
            });

            node!(Data, |data, v| match data {
                Data::Query(query) => query.$walk(v),
                Data::Merge(Merge { with, source, on, clauses, returning, .. }) => {
                    each!($walk, v: with, source, on, clauses, returning)
                }
                Data::Insert(Insert { with, source, on_conflict, returning, .. }) => {
                    each!($walk, v: with, source, on_conflict, returning)
                }
                Data::Modify(Modify { with, set, from, filter, returning, .. }) => {
                    each!($walk, v: with, set, from, filter, returning)
                }
            });
            node!(MergeClause, |clause, v| each!($walk, v: clause.condition, clause.action));
            node!(MergeAction, |action, v| match action {
                MergeAction::Insert { values, .. } => values.$walk(v),
                MergeAction::Update(set) => set.$walk(v),
                MergeAction::Delete => {}
            });
            node!(OnConflict, |conflict, v| each!($walk, v: conflict.set, conflict.filter));
            node!(Assignment, |assignment, v| assignment.value.$walk(v));
        };
    };
}

macro_rules! each {
    ($walk:ident, $visitor:ident: $($part:expr),+) => {{
        $($part.$walk($visitor);)+
    }};
}

walk!(Visitor, Walk, walk);
walk!(VisitorMut, WalkMut, walk_mut, mut);

struct OnExpr<F>(F);

impl<F: FnMut(&Expr)> Visitor for OnExpr<F> {
    fn expr(&mut self, expr: &Expr) {
        self.0(expr);
    }
}

impl<F: FnMut(&mut Expr)> VisitorMut for OnExpr<F> {
    fn expr(&mut self, expr: &mut Expr) {
        self.0(expr);
    }
}

/// Visits expressions from the outside in, those of subqueries too.
pub fn each_expr(node: &impl Walk, visit: impl FnMut(&Expr)) {
    node.walk(&mut OnExpr(visit));
}

/// Visits calls, also those in `FROM`.
pub fn each_call(node: &impl Walk, visit: impl FnMut(&Call)) {
    struct OnCall<F>(F);

    impl<F: FnMut(&Call)> Visitor for OnCall<F> {
        fn expr(&mut self, expr: &Expr) {
            if let Expr::Call(call) = expr {
                self.0(call);
            }
        }

        fn item(&mut self, item: &FromItem) {
            if let Source::Function { call, .. } = &item.source {
                self.0(call);
            }
        }
    }

    node.walk(&mut OnCall(visit));
}

pub fn any_expr(node: &impl Walk, mut test: impl FnMut(&Expr) -> bool) -> bool {
    let mut found = false;
    each_expr(node, |expr| found = found || test(expr));
    found
}

/// As [`each_expr`]. The parts of what `change` puts in an expression's place are visited next.
pub fn rewrite(node: &mut impl WalkMut, change: impl FnMut(&mut Expr)) {
    node.walk_mut(&mut OnExpr(change));
}
