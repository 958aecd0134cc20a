//! An expression that is prepared for many rows.

use lg_value::{Comparison, Context, Expr, Inputs, Kind, Type, Value};

#[test]
fn a_long_list_is_searched_by_halves_and_follows_its_parameter() {
    let operands =
        vec![Expr::column(0, Type::Int8), Expr::new(Kind::Param(0), Type::Int8.array(), Vec::new())];
    let work = lg_memory::Work::default();
    for (op, any) in [(Comparison::Eq, true), (Comparison::Ne, false)] {
        let written = Expr::new(Kind::Quantified { op, any }, Type::Bool, operands.clone());
        for first in [Value::Int(1), Value::Int(3), Value::Null] {
            let params =
                [Value::Array([first].into_iter().chain((0..50).rev().map(|n| Value::Int(2 * n))).collect())];
            let settled = work.run(|| written.settled(1000, &params));
            assert!(!settled.any(&mut |part| matches!(part.kind, Kind::Quantified { .. })));
            for value in (-1..101).map(Value::Int).chain([Value::Null]) {
                let inputs = Inputs { row: &[value], params: &params, context: &Context::default() };
                assert_eq!(settled.eval(&inputs), written.eval(&inputs));
            }
        }
    }
}
