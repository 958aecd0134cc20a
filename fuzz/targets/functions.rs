//! A built-in function, with arguments that are read from text, gives a value that can be shown, or an error.

#![no_main]

use std::sync::LazyLock;

use lg_value::typing::Typer;
use lg_value::{Context, Expr, Function, Inputs, Type, Value};

/// These make as much text as a number asks for, which only a session's memory limits.
const UNBOUNDED: [&str; 5] = ["array_fill", "format", "lpad", "repeat", "rpad"];

static CALLS: LazyLock<Vec<(Expr, Vec<Type>)>> =
    LazyLock::new(|| Function::signatures().filter_map(call).collect());

fn call(signature: &str) -> Option<(Expr, Vec<Type>)> {
    let (name, rest) = signature.split_once('(').filter(|(name, _)| !UNBOUNDED.contains(name))?;
    let params = rest.split_once(')')?.0.replace('T', "inet").replace("any..", "numeric, text");
    let types = params.split_terminator(", ").map(|name| Type::from_name(name.trim_end_matches("..")));
    let types = types.collect::<Option<Vec<_>>>()?;
    let args = types.iter().enumerate().map(|(at, ty)| Expr::column(at, ty.clone())).collect();
    Some((Typer::default().call(name, args).ok()?, types))
}

libfuzzer_sys::fuzz_target!(|input: (u16, &str)| {
    let ((call, types), context) = (&CALLS[usize::from(input.0) % CALLS.len()], &Context::default());
    let texts = input.1.split(';').cycle();
    let row = types.iter().zip(texts).map(|(ty, text)| Value::read(text.as_bytes(), false, ty, context));
    if let Ok(row) = row.collect::<Result<Vec<_>, _>>()
        && let Ok(value) = call.eval(&Inputs { row: &row, params: &[], context })
    {
        value.to_text(&call.ty, context);
    }
});
