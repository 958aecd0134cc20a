//! Definitions as rows, and back.

use lg_catalog::{ADMIN, Catalog, Entry, Oid};
use lg_types::release::formats;
use lg_types::{Error, Key, Result, error};
use lg_value::{Row, Value, key};

use crate::older::{self, Upgrade};
use crate::rows::{Changes, Definitions, Section, header, key_of, number_in, row, version_of};

pub const FORMAT: i64 = formats::CATALOG.fixed() as i64;

fn name_of(oid: Oid) -> String {
    format!("{oid:08x}")
}

pub fn entry_key(oid: Oid) -> Key {
    key_of(Section::Entries, &name_of(oid))
}

pub fn entry_row(entry: &Entry) -> Result<(Key, Row)> {
    let bytes = rmp_serde::to_vec_named(entry).map_err(Error::internal)?;
    Ok(row(Section::Entries, &name_of(entry.oid()), Value::Bytes(bytes), Value::Null))
}

pub fn encode(catalog: &Catalog) -> Result<Definitions> {
    let headers = [header("format", FORMAT), header("version", catalog.version as i64)];
    let stored = catalog.entries().filter(|entry| entry.role().is_none_or(|role| role.name != ADMIN));
    stored.map(entry_row).chain(headers.map(Ok)).collect()
}

/// A catalog without rows is that of a new cluster.
pub fn format_of(rows: &Definitions) -> Result<i64> {
    Ok(number_in(rows.get(&header("format", 0).0))?.unwrap_or(FORMAT))
}

pub fn decode(rows: Definitions, upgrade: Upgrade) -> Result<Catalog> {
    match format_of(&rows)? {
        FORMAT if rows.is_empty() => Ok(Catalog::initial()),
        FORMAT => apply(Catalog::unstored(), rows.into_iter().map(|(key, row)| (key, Some(row))).collect()),
        format @ 1..FORMAT => {
            let mut catalog = lg_memory::uncharged(|| older::decode(format, &rows, upgrade))?;
            catalog.version = version_of(&rows)?;
            Ok(catalog)
        }
        other => Err(error!(
            FEATURE_NOT_SUPPORTED,
            "the catalog has format {other}, and this release reads formats 1 to {FORMAT}"
        )),
    }
}

pub fn apply(mut catalog: Catalog, changes: Changes) -> Result<Catalog> {
    const HEADER: i64 = Section::Header as i64;
    const ENTRIES: i64 = Section::Entries as i64;
    for (key, row) in changes {
        let definition = row.as_ref().map(|row| row.get(crate::DEFINITION)).transpose()?.flatten();
        match (&key::decode(&key)?[..], definition) {
            ([Value::Int(HEADER), Value::Text(name)], _) if name == "version" => {
                catalog.version = number_in(row.as_ref())?.unwrap_or(0) as u64
            }
            ([Value::Int(HEADER), _], _) => {}
            ([Value::Int(ENTRIES), Value::Text(name)], Some(Value::Bytes(bytes))) => {
                let damaged = |cause| error!(DATA_CORRUPTED, "the definition {name} cannot be read: {cause}");
                catalog.put(rmp_serde::from_slice::<Entry>(&bytes).map_err(damaged)?);
            }
            ([Value::Int(ENTRIES), Value::Text(name)], None)
                if let Ok(oid) = Oid::from_str_radix(name, 16) =>
            {
                catalog.remove(oid)
            }
            _ => return Err(error!(DATA_CORRUPTED, "the catalog has a row that is no definition")),
        }
    }
    Ok(catalog)
}

#[cfg(test)]
mod tests {
    use lg_catalog::{Column, FullName, Role, Table, View};
    use lg_value::Type;

    use super::*;

    fn read(rows: Definitions) -> Result<Catalog> {
        decode(rows, |_, _| unreachable!())
    }

    #[test]
    fn definitions_are_read_back_and_an_unknown_format_is_refused() {
        let mut catalog = Catalog::initial();
        catalog.version = 7;
        catalog.put(Role { oid: 1, name: "analyst".into(), login: true, ..Role::default() });
        let values =
            [Value::Float(f64::NAN), Value::Numeric(Box::new(15.into())), Value::Bytes(vec![0, 255])];
        let columns = values.map(|missing| Column { missing, ..Column::new("a".into(), Type::Float8) });
        catalog.put(Table { columns: columns.into(), ..Table::new(2, FullName::public("t")) });
        let nested = (0..Type::MAX_NESTING).fold(Type::Int4, |inner, _| Type::Record([inner].into()));
        catalog.put(View {
            oid: 3,
            name: FullName::public("v"),
            columns: vec![("a".into(), nested)],
            ..View::default()
        });
        let mut rows = encode(&catalog).unwrap();
        let again = read(rows.clone()).unwrap();
        assert_eq!((again.version, catalog.changes(&again).count()), (7, 0));
        rows.extend([header("format", FORMAT + 1)]);
        assert!(read(rows).unwrap_err().message.contains(&format!("format {}", FORMAT + 1)));
    }

    #[test]
    fn a_field_may_be_left_out_but_an_unknown_one_is_refused() {
        #[derive(serde::Serialize)]
        struct Stored {
            ty: &'static str,
            name: &'static str,
            #[serde(skip_serializing_if = "Option::is_none")]
            later: Option<bool>,
        }
        let column = |later| {
            let bytes = rmp_serde::to_vec_named(&Stored { ty: "Int4", name: "a", later }).unwrap();
            rmp_serde::from_slice::<Column>(&bytes).map_err(|cause| cause.to_string())
        };
        assert_eq!(column(None), Ok(Column::new("a".into(), Type::Int4)));
        assert!(column(Some(true)).unwrap_err().contains("unknown field `later`"));
    }
}
