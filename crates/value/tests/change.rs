//! One-row statements, as the owner runs them.

use lg_types::SqlState;
use lg_value::typing::Typer;
use lg_value::*;

/// An id, a count, and a column that was added later with the value 7.
fn layout() -> Layout {
    let columns = [Value::Null, Value::Null, Value::Int(7)].map(|missing| Column { ty: Type::Int8, missing });
    Layout { version: 2, columns: columns.into(), key: vec![0], require_lease: false }
}

fn row(values: &[i64]) -> Row {
    Row::encode(&values.iter().map(|&n| Value::Int(n)).collect::<Vec<_>>())
}

fn column(position: usize) -> Expr {
    Expr::column(position, Type::Int8)
}

fn operator(name: &str, left: Expr, right: Expr) -> Expr {
    Typer::default().call(name, vec![left, right]).unwrap()
}

#[test]
fn an_update_fills_in_columns_that_the_row_lacked() {
    let sent: Change = postcard::from_bytes(&postcard::to_stdvec(&Change::add(1, 5)).unwrap()).unwrap();
    let outcome = sent.run(&layout(), Some(&row(&[1, 10]))).unwrap();
    assert_eq!(outcome, Outcome { write: Write::Put(row(&[1, 15, 7])), returned: vec![Value::Int(15)] });
    assert_eq!(sent.run(&layout(), None).unwrap().write, Write::Nothing);
}

#[test]
fn a_conflict_fails_does_nothing_or_updates() {
    let insert = |conflict| Change {
        proposed: Some(row(&[1, 3, 0])),
        ..Change::new(Action::Insert(conflict), vec![])
    };
    let run = |change: Change| change.run(&layout(), Some(&row(&[1, 10, 0]))).map(|outcome| outcome.write);
    let add_excluded = Update { filter: None, set: vec![(1, operator("+", column(1), column(3 + 1)))] };
    assert_eq!(run(insert(Conflict::Update(add_excluded))), Ok(Write::Put(row(&[1, 13, 0]))));
    assert_eq!(run(insert(Conflict::Nothing)), Ok(Write::Nothing));
    let duplicate = run(Change::insert(row(&[1, 3, 0]))).unwrap_err();
    assert_eq!(duplicate.detail.as_deref(), Some("Key (key)=(1) already exists."));
}

#[test]
fn a_delete_tests_its_filter_and_returns_the_old_row() {
    let filter = Some(operator("<", column(1), column(2)));
    let delete = |count| {
        Change::new(Action::Delete { filter: filter.clone() }, vec![column(1)])
            .run(&layout(), Some(&row(&[1, count])))
    };
    assert_eq!(delete(6), Ok(Outcome { write: Write::Delete, returned: vec![Value::Int(6)] }));
    assert_eq!(delete(7), Ok(Outcome { write: Write::Nothing, returned: vec![] }));
}

#[test]
fn overflow_a_constraint_or_returning_fails_before_there_is_a_write() {
    let fails = |amount, adjust: &dyn Fn(&mut ChangePlan)| {
        let mut change = Change::add(1, amount);
        let mut plan = ChangePlan::clone(&change.plan);
        adjust(&mut plan);
        change.plan = plan.into();
        change.run(&layout(), Some(&row(&[1, 1]))).unwrap_err().state
    };
    let check = Constraint::Check { name: "small".into(), condition: operator("<", column(1), column(2)) };
    assert_eq!(fails(i64::MAX, &|_| {}), SqlState::NUMERIC_OUT_OF_RANGE);
    assert_eq!(fails(6, &|plan| plan.constraints.push(check.clone())), SqlState::CHECK_VIOLATION);
    assert_eq!(
        fails(-1, &|plan| plan.returning.push(operator("/", column(0), column(1)))),
        SqlState::DIVISION_BY_ZERO
    );
}

#[test]
fn an_owner_declines_long_work_and_large_answers() {
    let columns = [Type::Int8, Type::Text, Type::Numeric(None)].map(|ty| Column { ty, missing: Value::Null });
    let [id, text, number] = [0, 1, 2].map(|position| Expr::column(position, columns[position].ty.clone()));
    let layout = Layout { version: 1, columns: columns.into(), key: vec![0], require_lease: false };
    let refusal = |returning: &Expr, copies, length, digits: &str| {
        let row = Row::encode(&[
            Value::Int(1),
            "a".repeat(length).into(),
            digits.parse::<BigDecimal>().unwrap().into(),
        ]);
        let change = Change::new(Action::Delete { filter: None }, vec![returning.clone(); copies]);
        change.run_at_owner(&layout, Some(&row)).err().map(|error| error.state)
    };
    let length = Typer::default().call("length", vec![text.clone()]).unwrap();
    let is_less = operator("<", operator("*", number.clone(), number.clone()), number);
    let parsed = Expr::new(Kind::Cast(Coercion::Explicit), Type::Int8, vec![text.clone()]);
    let declined = Some(SqlState::TOO_COSTLY);
    assert_eq!([refusal(&id, 1, 9 << 20, "1"), refusal(&text, 1, 8000, "1")], [None, None]);
    assert_eq!(refusal(&text, 2, 8000, "1"), declined);
    assert_eq!([refusal(&length, 1, 1 << 19, "1"), refusal(&length, 3, 1 << 19, "1")], [None, declined]);
    assert_eq!([refusal(&is_less, 9, 0, "1234.56"), refusal(&is_less, 1, 0, "1e-16000")], [None, declined]);
    assert_eq!(
        [refusal(&parsed, 1, 9, "1"), refusal(&parsed, 1, 9000, "1")],
        [Some(SqlState::INVALID_TEXT), declined]
    );
}
