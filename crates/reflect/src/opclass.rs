//! PostgreSQL's operator classes, which say how an index orders a type. Each type has one order here.

use lg_catalog::{Oid, PatternClass};
use lg_value::Type;

const ANY_ARRAY: Oid = 2277;
const ANY_ENUM: Oid = 3500;

/// Each one's number, its name, and the type whose default it is.
pub const CLASSES: [(Oid, &str, Oid); 22] = [
    (10000, "array_ops", ANY_ARRAY),
    (10003, "bool_ops", 16),
    (10004, "bpchar_ops", 1042),
    (10006, "bytea_ops", 17),
    (10007, "char_ops", 18),
    (3122, "date_ops", 1082),
    (10069, "enum_ops", ANY_ENUM),
    (10012, "float4_ops", 700),
    (3123, "float8_ops", 701),
    (10015, "inet_ops", 869),
    (1979, "int2_ops", 21),
    (1978, "int4_ops", 23),
    (3124, "int8_ops", 20),
    (10022, "interval_ops", 1186),
    (10028, "name_ops", 19),
    (3125, "numeric_ops", 1700),
    (1981, "oid_ops", 26),
    (3126, "text_ops", 25),
    (10038, "time_ops", 1083),
    (3128, "timestamp_ops", 1114),
    (3127, "timestamptz_ops", 1184),
    (10065, "uuid_ops", 2950),
];

/// Its number, and the type that it is for.
pub fn pattern_class(class: PatternClass) -> (Oid, Oid) {
    [(4217, 25), (4218, 25), (4219, 1042)][class as usize]
}

pub fn class_of(ty: &Type) -> Oid {
    let indexed = match ty {
        Type::Array(_) | Type::Vector => ANY_ARRAY,
        Type::Enum(_) => ANY_ENUM,
        Type::Cidr => Type::Inet.oid(),
        Type::Varchar(_) => Type::Text.oid(),
        Type::Reference | Type::Regtype => Type::Oid.oid(),
        _ => ty.oid(),
    };
    CLASSES.iter().find(|class| class.2 == indexed).map_or(0, |class| class.0)
}
