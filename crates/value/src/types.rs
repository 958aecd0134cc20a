//! SQL types, with the names and numbers that PostgreSQL gives them.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Enum, Fields, missing, quote_identifier};

/// Stored in the catalog by position, so new variants go last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    /// Precision and scale, if every value has that scale: declared, or worked out from the operands.
    Numeric(Option<(u16, i16)>),
    Text,
    Varchar(Option<u32>),
    /// Held without trailing spaces, so that it compares as text does. Output pads it again.
    Char(Option<u32>),
    Bytea,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
    Uuid,
    Jsonb,
    /// One dimension, counted from 1.
    Array(Box<Type>),
    Json,
    Oid,
    Name,
    /// The catalog's one-byte `"char"`, held as text.
    Byte,
    Void,
    /// A [`Type::Record`] as a view's column had it up to 0.3.0. No value has this type.
    OldRecord(Box<[Type]>),
    /// A quoted literal, `NULL` or parameter whose use has not given it a type yet.
    Unknown,
    /// `regclass` and its kin: an OID that shows as its object's name. See [`Value::reference`](crate::Value).
    Reference,
    /// The catalog's `int2vector`, held as an array. It counts from 0, and shows with spaces between.
    Vector,
    /// A `char` of no length, as merging several lengths gives. Each value keeps its own spaces.
    Padded,
    /// `regtype`, held as a `Reference` is.
    Regtype,
    Enum(Arc<Enum>),
    Inet,
    /// An `Inet` whose address is that of its network.
    Cidr,
    /// `ROW(...)` or a table's whole row, held as an array.
    Record(Fields),
}

/// Every scalar type: its OID, its array's OID, its name in the catalog and its name in SQL.
static SCALARS: [(Type, u32, u32, &str, &str); 29] = [
    (Type::Int8, 20, 1016, "int8", "bigint"),
    (Type::Int4, 23, 1007, "int4", "integer"),
    (Type::Text, 25, 1009, "text", "text"),
    (Type::Bool, 16, 1000, "bool", "boolean"),
    (Type::Int2, 21, 1005, "int2", "smallint"),
    (Type::Float4, 700, 1021, "float4", "real"),
    (Type::Float8, 701, 1022, "float8", "double precision"),
    (Type::Numeric(None), 1700, 1231, "numeric", "numeric"),
    (Type::Varchar(None), 1043, 1015, "varchar", "character varying"),
    (Type::Char(None), 1042, 1014, "bpchar", "character"),
    (Type::Bytea, 17, 1001, "bytea", "bytea"),
    (Type::Date, 1082, 1182, "date", "date"),
    (Type::Time, 1083, 1183, "time", "time without time zone"),
    (Type::Timestamp, 1114, 1115, "timestamp", "timestamp without time zone"),
    (Type::TimestampTz, 1184, 1185, "timestamptz", "timestamp with time zone"),
    (Type::Interval, 1186, 1187, "interval", "interval"),
    (Type::Uuid, 2950, 2951, "uuid", "uuid"),
    (Type::Jsonb, 3802, 3807, "jsonb", "jsonb"),
    (Type::Json, 114, 199, "json", "json"),
    (Type::Oid, 26, 1028, "oid", "oid"),
    (Type::Name, 19, 1003, "name", "name"),
    (Type::Byte, 18, 1002, "char", "\"char\""),
    (Type::Void, 2278, 0, "void", "void"),
    (Type::Unknown, 705, 0, "unknown", "unknown"),
    (Type::Reference, 2205, 2210, "regclass", "regclass"),
    (Type::Regtype, 2206, 2211, "regtype", "regtype"),
    (Type::Vector, 22, 1006, "int2vector", "int2vector"),
    (Type::Inet, 869, 1041, "inet", "inet"),
    (Type::Cidr, 650, 651, "cidr", "cidr"),
];

const RECORD: (Type, u32, u32, &str, &str) = (Type::Unknown, 2249, 2287, "record", "record");

impl Type {
    /// Every built-in type that is neither an array nor a record.
    pub fn scalars() -> impl Iterator<Item = Type> {
        SCALARS.iter().map(|entry| entry.0.clone())
    }

    pub fn from_oid(oid: u32) -> Option<Type> {
        SCALARS.iter().find_map(|(ty, own, array, ..)| match oid {
            0 => None,
            _ if oid == *own => Some(ty.clone()),
            _ => (oid == *array).then(|| ty.clone().array()),
        })
    }

    /// Finds a type by its catalog name (`int4`, `_int4`) or its SQL name (`integer`, `integer[]`).
    pub fn from_name(name: &str) -> Option<Type> {
        let scalar = |name| SCALARS.iter().find(|e| e.3 == name || e.4 == name).map(|e| e.0.clone());
        match name.strip_suffix("[]").or(name.strip_prefix('_')) {
            Some(element) => scalar(element).map(Type::array),
            None => scalar(name),
        }
    }

    /// As [`Type::from_name`], for any way in which a cast could spell it. A length or scale is left out.
    pub(crate) fn from_spelling(written: &str) -> Option<Type> {
        let written = written.trim();
        if let Some((element, _)) = written.strip_suffix(']').and_then(|rest| rest.split_once('[')) {
            return Type::from_spelling(element).map(Type::array);
        }
        let written = written.strip_prefix("pg_catalog.").unwrap_or(written);
        if let Some(exact) = written.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            return Type::from_name(exact);
        }
        let (head, modifier, tail) = match written.split_once('(') {
            Some((head, rest)) => rest.split_once(')').map(|(modifier, tail)| (head, modifier, tail))?,
            None => (written, "", ""),
        };
        let words: Vec<_> = head.split_whitespace().chain(tail.split_whitespace()).collect();
        Type::from_name(match &*words.join(" ").to_ascii_lowercase() {
            "int" => "int4",
            "dec" | "decimal" => "numeric",
            "float" if modifier.trim().parse().is_ok_and(|bits: u32| bits <= 24) => "float4",
            "float" => "float8",
            "char" | "nchar" => "bpchar",
            "char varying" | "nchar varying" => "varchar",
            name => name,
        })
    }

    fn entry(&self) -> &'static (Type, u32, u32, &'static str, &'static str) {
        let own = std::mem::discriminant(if *self == Type::Padded { &Type::Char(None) } else { self });
        SCALARS.iter().find(|entry| std::mem::discriminant(&entry.0) == own).unwrap_or(&RECORD)
    }

    pub fn oid(&self) -> u32 {
        match self {
            Type::Enum(own) => own.oid,
            Type::Array(element) => {
                element.enumeration().map_or_else(|| element.entry().2, |own| own.oid + 1)
            }
            _ => self.entry().1,
        }
    }

    /// The catalog's name for this type or, for an array, its elements: `int4`, `timestamptz`.
    pub fn name(&self) -> &str {
        match self {
            Type::Enum(own) => &own.name,
            Type::Array(element) => element.name(),
            _ => self.entry().3,
        }
    }

    /// `pg_type.typlen`: the size in bytes, or -1 if it varies.
    pub fn size(&self) -> i16 {
        match self {
            Type::Bool | Type::Byte => 1,
            Type::Int2 => 2,
            Type::Int4 | Type::Float4 | Type::Date | Type::Oid | Type::Void => 4,
            Type::Reference | Type::Regtype | Type::Enum(_) => 4,
            Type::Int8 | Type::Float8 | Type::Time | Type::Timestamp | Type::TimestampTz => 8,
            Type::Interval | Type::Uuid => 16,
            Type::Name => 64,
            _ => -1,
        }
    }

    /// The declared length, or precision and scale, as PostgreSQL packs them; -1 if there is none.
    pub fn modifier(&self) -> i32 {
        match self {
            Type::Numeric(Some((precision, scale))) => {
                (i32::from(*precision) << 16 | i32::from(*scale) & 0x7ff) + 4
            }
            Type::Varchar(Some(length)) | Type::Char(Some(length)) => *length as i32 + 4,
            Type::Array(element) => element.modifier(),
            _ => -1,
        }
    }

    /// The inverse of [`Type::modifier`].
    pub fn with_modifier(&self, modifier: i32) -> Type {
        let packed = modifier.checked_sub(4).and_then(|packed| u32::try_from(packed).ok());
        match self {
            Type::Numeric(_) => {
                Type::Numeric(packed.map(|p| ((p >> 16) as u16, ((p & 0x7ff) ^ 0x400) as i16 - 0x400)))
            }
            Type::Varchar(_) => Type::Varchar(packed),
            Type::Char(_) | Type::Padded => Type::Char(packed),
            Type::Array(element) => element.with_modifier(modifier).array(),
            other => other.clone(),
        }
    }

    /// This type without its length, precision or scale.
    pub fn base(&self) -> Type {
        self.with_modifier(-1)
    }

    /// The type that holds this one's values, of any length or scale, without changing how they show.
    pub fn unlimited(&self) -> Type {
        match self {
            Type::Char(_) | Type::Padded => Type::Padded,
            Type::Array(element) => element.unlimited().array(),
            other => other.base(),
        }
    }

    /// What 0.1.0 and 0.2.0 had in its place.
    pub fn as_before(&self) -> Type {
        match self {
            Type::Padded => Type::Char(None),
            Type::Regtype => Type::Text,
            Type::Array(element) => element.as_before().array(),
            other => other.clone(),
        }
    }

    pub fn array(self) -> Type {
        Type::Array(Box::new(self))
    }

    pub fn element(&self) -> Option<&Type> {
        match self {
            Type::Array(element) => Some(element),
            Type::Vector => Some(&Type::Int2),
            _ => None,
        }
    }

    pub fn is_integer(&self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    pub fn is_number(&self) -> bool {
        self.is_integer() || matches!(self, Type::Float4 | Type::Float8 | Type::Numeric(_))
    }

    pub fn is_string(&self) -> bool {
        matches!(self, Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Padded | Type::Name)
    }

    /// Its values are [`Value::Bytes`](crate::Value).
    pub fn is_bytes(&self) -> bool {
        matches!(self, Type::Bytea | Type::Enum(_) | Type::Inet | Type::Cidr)
    }

    pub fn is_reference(&self) -> bool {
        matches!(self, Type::Reference | Type::Regtype)
    }

    /// Overloads that take these types win ties.
    pub(crate) fn is_preferred(&self) -> bool {
        matches!(self, Type::Float8 | Type::Text | Type::TimestampTz | Type::Bool | Type::Inet)
    }

    /// The most [`Type::nesting`] that an expression may have.
    pub const MAX_NESTING: u32 = 200;

    /// How many rows and arrays lie around its innermost value.
    /// Rows share their fields' types, so one that takes little memory may still be vast to copy, hash or compare.
    const MAX_PARTS: usize = 50_000;

    pub fn check_size(&self) -> lg_types::Result<()> {
        if self.fits(Type::MAX_NESTING, &mut (0..Type::MAX_PARTS)) {
            return Ok(());
        }
        Err(lg_types::error!(
            STATEMENT_TOO_COMPLEX,
            "rows are nested more than {} deep, or have over {} fields in all",
            Type::MAX_NESTING,
            Type::MAX_PARTS
        ))
    }

    fn fits(&self, depth: u32, room: &mut std::ops::Range<usize>) -> bool {
        room.next().is_some()
            && match self {
                Type::Array(element) => depth > 0 && element.fits(depth - 1, room),
                Type::Record(fields) => depth > 0 && fields.iter().all(|own| own.fits(depth - 1, room)),
                _ => true,
            }
    }

    /// It is `inner`, or has that among its elements or fields.
    pub fn holds(&self, inner: &Type) -> bool {
        match self {
            Type::Array(element) => element.holds(inner),
            Type::Record(fields) => fields.iter().any(|field| field.holds(inner)),
            _ => self == inner,
        }
    }

    /// Its values have an order, so it can be part of a primary key or an index.
    pub fn is_ordered(&self) -> bool {
        match self {
            Type::Json | Type::Jsonb | Type::Void => false,
            Type::Array(element) => element.is_ordered(),
            Type::Record(fields) => fields.iter().all(Type::is_ordered),
            _ => true,
        }
    }
}

/// A user's type as SQL names it. It needs its schema where a built-in type would be found first.
fn user_type_sql(name: &str) -> String {
    let schema = if missing::is_type(name) { "public." } else { "" };
    format!("{schema}{}", quote_identifier(name))
}

/// As `format_type` writes it: `character varying(20)`, `integer[]`.
impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Type::Array(element) => write!(f, "{element}[]"),
            Type::Numeric(Some((precision, scale))) => write!(f, "numeric({precision},{scale})"),
            Type::Varchar(Some(n)) | Type::Char(Some(n)) => write!(f, "{}({n})", self.entry().4),
            Type::Enum(own) => f.write_str(&user_type_sql(&own.name)),
            _ => f.write_str(self.entry().4),
        }
    }
}
