//! Columns of `regclass` and its kin. A value is an object's number and name, and a restore gives new numbers.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use lg_client::Client;
use lg_value::{Type, Value, quote_identifier};

/// The number of each relation, role, schema and user's type, by its kind and its name as SQL writes it.
pub type Numbers = BTreeMap<String, u32>;

pub async fn numbers(client: &mut Client) -> Result<Numbers> {
    let all = "SELECT 'relation', leasegrid_label(relnamespace, relname::text), oid
        FROM pg_catalog.pg_class WHERE relnamespace <> 11 AND relpersistence = 'p'
        UNION ALL SELECT 'role', rolname, oid FROM pg_catalog.pg_roles
        UNION ALL SELECT 'type', leasegrid_label(typnamespace, typname::text), oid FROM pg_catalog.pg_type WHERE typnamespace <> 11
        UNION ALL SELECT 'schema', coalesce(nullif(leasegrid_label(oid, ''), ''), nspname::text), oid
        FROM pg_catalog.pg_namespace WHERE NOT pg_is_other_temp_schema(oid)";
    let entry = |row: &lg_client::Row| {
        let (kind, name): (String, String) = (row.get(0)?, row.get(1)?);
        Ok((format!("{kind} {}", quote_identifier(&name)), row.get(2)?))
    };
    client.run(all).await?.rows.iter().map(entry).collect()
}

/// Whether a column of this type holds objects' numbers.
pub fn are_in(ty: &Type) -> bool {
    ty.element().unwrap_or(ty).is_reference()
}

/// SQL that gives the column's values as files hold them: `16390 orders`.
pub fn select(column: &str, ty: &Type) -> String {
    let one = |value: &str| format!("{value}::oid::text || ' ' || {value}::text");
    match ty {
        Type::Array(_) => format!(
            "CASE WHEN source.{column} IS NOT NULL THEN ARRAY(SELECT {} \
             FROM unnest(source.{column}) WITH ORDINALITY items(item, place) ORDER BY items.place)::text END",
            one("items.item")
        ),
        _ => one(column),
    }
}

pub struct Renumbering {
    today: Numbers,
    by_old: HashMap<u32, u32>,
    taken: HashSet<u32>,
}

impl Renumbering {
    pub fn new(old: &Numbers, today: Numbers) -> Renumbering {
        let by_old = old.iter().filter_map(|(name, old)| Some((*old, *today.get(name)?))).collect();
        Renumbering { by_old, taken: today.values().copied().collect(), today }
    }

    /// From a file's value to the same with today's numbers.
    pub fn apply(&self, value: Value, ty: &Type) -> Result<Value> {
        let (list, context) = (Type::Text.array(), Default::default());
        Ok(match (value.as_str().filter(|_| are_in(ty)), ty) {
            (None, _) => value,
            (Some(text), Type::Array(_)) => {
                let items = Value::parse(text, &list, &context)?;
                let items = items.as_array().context("an array is malformed")?;
                let kind = self.kind_of(ty, &Vec::from_iter(items.iter().filter_map(Value::as_str)));
                let items =
                    items.iter().map(|item| item.as_str().map(|text| self.renumber(text, kind)).into());
                Value::Array(items.collect()).to_text(&list, &context).into()
            }
            (Some(text), _) => self.renumber(text, self.kind_of(ty, &[text])).into(),
        })
    }

    /// Versions 1 and 2 do not say what a name is of. It is taken for the first kind that has the most of `names`.
    fn kind_of(&self, ty: &Type, names: &[&str]) -> &'static str {
        if ty.holds(&Type::Regtype) {
            return "type";
        }
        let unknown = |kind: &&str| names.iter().filter(|name| self.number(kind, name).is_none()).count();
        ["relation", "type", "role", "schema"].into_iter().min_by_key(unknown).unwrap_or_default()
    }

    fn number(&self, kind: &str, name: &str) -> Option<u32> {
        match kind {
            "type" => {
                Type::from_name(&name.replace('"', "")).filter(|ty| ty.to_string() == name).map(|ty| ty.oid())
            }
            _ => self.today.get(&format!("{kind} {name}")).copied(),
        }
    }

    fn renumber(&self, text: &str, kind: &str) -> String {
        match text.split_once(' ').and_then(|(old, name)| Some((old.parse().ok()?, name))) {
            Some((old, name)) => {
                // A built-in type keeps its number. So does what was dropped, unless that would point at something else.
                let own = if self.taken.contains(&old) { 0 } else { old };
                format!("{} {name}", self.by_old.get(&old).unwrap_or(&own))
            }
            // Versions 1 and 2 have only the name, and so has 3 for a `regtype`.
            None => format!("{} {text}", self.number(kind, text).unwrap_or(0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bare_names_of_every_kind_get_their_numbers() {
        let today = [
            ("relation t", 7),
            ("relation uuid", 6),
            ("role t", 8),
            ("role bob", 9),
            ("schema public", 2200),
        ];
        let renumbering =
            Renumbering::new(&Numbers::new(), today.map(|(name, oid)| (name.into(), oid)).into());
        for (old, new) in [
            ("{t}", r#"{"7 t"}"#),
            ("{t,NULL,bob}", r#"{"8 t",NULL,"9 bob"}"#),
            ("{public}", r#"{"2200 public"}"#),
            (
                r#"{integer,"double precision",text[]}"#,
                r#"{"23 integer","701 double precision","1009 text[]"}"#,
            ),
        ] {
            assert_eq!(renumbering.apply(old.into(), &Type::Reference.array()).unwrap(), new.into());
        }
        for (old, new) in
            [("uuid", "2950 uuid"), (r#""char""#, r#"18 "char""#), ("character", "1042 character")]
        {
            assert_eq!(renumbering.apply(old.into(), &Type::Regtype).unwrap(), new.into());
        }
    }
}
