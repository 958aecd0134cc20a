//! `IN` and `NOT IN` a long list of any type, by a binary search. Integers and strings have a faster kernel.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use lg_columns::Reader;
use lg_types::Result;
use lg_value::{Comparison, Expr, Kind, Value};

use crate::plan::expr::as_constant;

/// With fewer items, or fewer rows, sorting the list takes longer than reading it.
const FEW: usize = 16;

/// `None` if `expr` is anything else. `values` has its left operand.
pub fn in_long_list(expr: &Expr, values: &ArrayRef) -> Option<Result<ArrayRef>> {
    let (Kind::Quantified { op: Comparison::Eq, any: wanted @ true }
    | Kind::Quantified { op: Comparison::Ne, any: wanted @ false }) = expr.kind
    else {
        return None;
    };
    let list = as_constant(&expr.args[1])?.as_array().filter(|list| list.len().min(values.len()) > FEW)?;
    let mut sorted: Vec<&Value> = list.iter().filter(|item| !item.is_null()).collect();
    sorted.sort_unstable_by(|a, b| a.compare(b));
    let answer = |value: Value| match sorted.binary_search_by(|item| item.compare(&value)) {
        Ok(_) => Some(wanted),
        Err(_) => (!value.is_null() && sorted.len() == list.len()).then_some(!wanted),
    };
    Some(Reader::new(&expr.args[0].ty, values).and_then(|reader| {
        let answers: Result<BooleanArray> =
            (0..values.len()).map(|row| reader.value(row).map(answer)).collect();
        Ok(Arc::new(answers?) as ArrayRef)
    }))
}
