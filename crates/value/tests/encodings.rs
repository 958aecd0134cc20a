//! Every encoding keeps its values, keys keep their order, and no input makes a reader panic.

use bigdecimal::num_bigint::BigInt;
use lg_types::{KeyRange, SqlState};
use lg_value::{BigDecimal, Context, Interval, Row, Type, Value, Zone, key};
use proptest::prelude::*;

/// Numbers of every size, so that each width of each encoding is used, and equal ones turn up.
fn sized() -> impl Strategy<Value = i64> + Clone {
    (any::<i64>(), 0..64u32).prop_map(|(n, shift)| n >> shift)
}

fn values(ty: &Type) -> BoxedStrategy<Value> {
    let small = || -40..40i32;
    let present = match ty {
        Type::Bool => any::<bool>().prop_map(Value::from).boxed(),
        Type::Int8 => sized().prop_map(Value::Int).boxed(),
        Type::Float8 => {
            prop_oneof![any::<f64>(), Just(f64::INFINITY), Just(f64::NAN)].prop_map(Value::from).boxed()
        }
        Type::Numeric(_) => (sized(), 0..40u32, 0..45i64)
            .prop_map(|(n, zeros, scale)| BigDecimal::new(n * BigInt::from(10).pow(zeros), scale).into())
            .boxed(),
        Type::Text => "[\u{1}\u{2}a\"\\\\, é]{0,3}|x{120,135}".prop_map(Value::from).boxed(),
        Type::Bytea => {
            prop::collection::vec(prop_oneof![0..3u8, Just(255)], 0..4).prop_map(Value::Bytes).boxed()
        }
        Type::Date => (-2_440_588..100_000_000).prop_map(Value::Date).boxed(),
        Type::Time => (0..86_400_000_001i64).prop_map(Value::Time).boxed(),
        Type::TimestampTz => sized().prop_map(|n| Value::Timestamp(n >> 6)).boxed(),
        Type::Interval => (small(), small(), sized())
            .prop_map(|(months, days, micros)| Interval { months, days, micros: micros >> 1 }.into())
            .boxed(),
        Type::Array(element) => prop::collection::vec(values(element), 0..3).prop_map(Value::Array).boxed(),
        _ => any::<[u8; 16]>().prop_map(Value::Uuid).boxed(),
    };
    prop_oneof![9 => present, 1 => Just(Value::Null)].boxed()
}

fn any_type() -> impl Strategy<Value = Type> {
    use Type::*;
    let scalars =
        vec![Bool, Int8, Float8, Numeric(None), Text, Bytea, Date, Time, TimestampTz, Interval, Uuid];
    (prop::sample::select(scalars), 0..4).prop_map(|(ty, n)| if n == 0 { ty.array() } else { ty })
}

fn typed_values(count: usize) -> impl Strategy<Value = (Type, Vec<Value>)> {
    any_type().prop_flat_map(move |ty| (Just(ty.clone()), prop::collection::vec(values(&ty), count)))
}

/// Tells apart what `==` does not: scales, and NaN from itself.
fn exact<T: std::fmt::Debug>(value: T) -> String {
    format!("{value:?}")
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_000))]

    #[test]
    fn rows_and_messages_keep_values((_, values) in typed_values(3)) {
        let row = Row::encode(&values);
        prop_assert_eq!(exact(row.decode().unwrap()), exact(&values));
        prop_assert_eq!(exact(row.get(2).unwrap()), exact(values.last()));
        let sent: Vec<Value> = postcard::from_bytes(&postcard::to_stdvec(&values).unwrap()).unwrap();
        prop_assert_eq!(exact(sent), exact(&values));
    }

    #[test]
    fn text_and_binary_forms_read_back((ty, values) in typed_values(1)) {
        let context = Context { zone: Zone::parse("Europe/Amsterdam").unwrap(), ..Context::default() };
        for value in values.iter().filter(|value| !value.is_null()) {
            let mut binary = Vec::new();
            value.write_binary(&ty, &mut binary);
            prop_assert_eq!(exact(Value::read(&binary, true, &ty, &context).unwrap()), exact(value));
            prop_assert_eq!(exact(Value::parse(&value.to_text(&ty, &context), &ty, &context).unwrap()), exact(value));
        }
    }

    #[test]
    fn keys_sort_as_their_values_do((_, values) in typed_values(4)) {
        let (a, b) = values.split_at(2);
        let order = a[0].compare(&b[0]);
        prop_assert_eq!(key::encode(a).cmp(&key::encode(b)), order.then(a[1].compare(&b[1])));
        prop_assert_eq!(KeyRange::with_prefix(key::encode(&a[..1])).contains(&key::encode(b)), order.is_eq());
        prop_assert!(Value::Array(key::decode(&key::encode(a)).unwrap()).compare(&a.to_vec().into()).is_eq());
    }

    #[test]
    fn keys_sort_in_any_order((_, values) in typed_values(4), descending: bool, nulls_first: bool) {
        let ((a, b), order) = (values.split_at(2), key::Order { descending, nulls_first });
        let encode = |values: &[Value]| key::encode_ordered(values.iter().zip([order, key::Order::default()]));
        let is_reversed = if a[0].is_null() || b[0].is_null() { nulls_first } else { descending };
        let first = if is_reversed { b[0].compare(&a[0]) } else { a[0].compare(&b[0]) };
        prop_assert_eq!(encode(a).cmp(&encode(b)), first.then(a[1].compare(&b[1])));
        prop_assert_eq!(KeyRange::with_prefix(encode(&a[..1])).contains(&encode(b)), first.is_eq());
        prop_assert_eq!(key::decode(&encode(a)).unwrap(), key::decode(&key::encode(a)).unwrap());
    }

    #[test]
    fn damaged_bytes_never_panic((ty, values) in typed_values(2), place: prop::sample::Index, byte: u8, cut: bool) {
        let mut binary = vec![];
        values[0].write_binary(&ty, &mut binary);
        let text = values[0].to_text(&ty, &Context::default()).into_bytes();
        for mut bytes in [Row::encode(&values).0.to_vec(), key::encode(&values).to_vec(), binary, text] {
            let at = place.index(bytes.len() + 1);
            bytes.splice(at..if cut { bytes.len() } else { at }, [byte]);
            key::display(&bytes);
            for binary in [false, true] {
                // What is accepted must also be fit to show.
                if let Ok(value) = Value::read(&bytes, binary, &ty, &Context::default()) {
                    prop_assert!(!value.is_null() && !value.to_text(&ty, &Context::default()).contains('\0'));
                }
            }
            if let Err(error) = Row(bytes.into()).decode() {
                prop_assert_eq!(error.state, SqlState::DATA_CORRUPTED);
            }
        }
    }
}

#[test]
fn equal_values_have_equal_keys() {
    for (ty, a, b) in [
        (Type::Numeric(None), "1.50", "1.5"),
        (Type::Numeric(None), "-0.0", "0"),
        (Type::Float8, "-0", "0"),
        (Type::Float8, "-NaN", "NaN"),
        (Type::Interval, "1 mon", "720 hours"),
        (Type::Char(Some(4)), "a", "a  "),
    ] {
        let key = |text| key::encode([&Value::parse(text, &ty, &Context::default()).unwrap()]);
        assert_eq!(key(a), key(b), "{a} and {b}");
    }
}

/// These bytes are on disk in existing clusters.
#[test]
fn stored_forms_stay_as_documented() {
    let values = [Value::Int(300), "ab".into(), Value::Null, "-1.50".parse::<BigDecimal>().unwrap().into()];
    assert_eq!(hex::encode(Row::encode(&values).0), "01122c018261620053026aff");
    assert_eq!(hex::encode(&*key::encode(&values)), "1a012c40616200f034e6feefff");
    assert!(Row(vec![2, 0].into()).decode().unwrap_err().message.contains("version 2 is unknown"));
}
