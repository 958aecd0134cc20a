//! Privileges in PostgreSQL's notation: `analyst=r/admin`.

use std::collections::BTreeSet;

use lg_catalog::Privilege::{self, *};
use lg_catalog::{Access, Catalog, Oid, PUBLIC};
use lg_types::{Error, Result};
use lg_value::Value;

use crate::objects::role_oid;
use crate::{Rows, row};

pub type Letters = &'static [(Privilege, &'static str)];

pub const OF_TABLE: Letters =
    &[(Insert, "a"), (Select, "r"), (Update, "w"), (Delete, "d"), (Truncate, "D"), (Usage, "xtm")];
pub const OF_SEQUENCE: Letters = &[(Select, "r"), (Update, "w"), (Usage, "U")];
pub const OF_SCHEMA: Letters = &[(Usage, "U"), (Create, "C")];
pub const OF_DATABASE: Letters = &[(Create, "C"), (Temporary, "T"), (Connect, "c")];

/// Default privileges have no numbers of their own, so they take some far above all others.
const FIRST_DEFAULT: u32 = 0x7800_0000;

fn grant(grantee: &str, letters: &str, grantor: &str) -> Value {
    // Unlike SQL, it leaves capitals and keywords bare.
    let spell = |role: &str| match role.chars().all(|c| c.is_alphanumeric() || c == '_') {
        true => role.into(),
        false => lg_value::quote_identifier(role),
    };
    let grantee = if grantee == PUBLIC { String::new() } else { spell(grantee) };
    format!("{grantee}={letters}/{}", spell(grantor)).into()
}

/// What an object of this kind has while its list is NULL.
pub fn default_grants(kind: &str, owner: &str) -> Result<Vec<Value>> {
    let (of_everyone, of_owner) = match kind {
        "r" => (None, "arwdDxtm"),
        "s" => (None, "rwU"),
        "n" => (None, "UC"),
        "d" => (Some("Tc"), "CTc"),
        "T" | "l" => (Some("U"), "U"),
        "f" => (Some("X"), "X"),
        _ => return Err(Error::unsupported(format_args!("acldefault of the kind '{kind}'"))),
    };
    let of_everyone = of_everyone.map(|letters| grant(PUBLIC, letters, owner));
    Ok(of_everyone.into_iter().chain([grant(owner, of_owner, owner)]).collect())
}

fn items(access: &Access, letters: Letters, with_owner: bool) -> Vec<Value> {
    let item = |grantee: &str, has: &dyn Fn(Privilege) -> bool| {
        let held: String = letters.iter().filter(|own| has(own.0)).map(|own| own.1).collect();
        (!held.is_empty()).then(|| grant(grantee, &held, &access.owner))
    };
    let of_owner =
        item(&access.owner, &|privilege| with_owner && access.waived().all(|own| own != privilege));
    let of_others = access.grants().filter_map(|(grantee, held)| item(grantee, &|own| held.contains(&own)));
    of_owner.into_iter().chain(of_others).collect()
}

/// NULL while only the owner has privileges, and has them all.
pub fn list(access: &Access, letters: Letters) -> Option<Vec<Value>> {
    (access.grants().next().is_some() || access.waived().next().is_some())
        .then(|| items(access, letters, true))
}

pub fn of_column(catalog: &Catalog, relation: Oid, column: &str) -> Option<Vec<Value>> {
    let entry = catalog.entry(relation)?;
    let access = entry.access().filter(|own| !own.column_grants().is_empty())?;
    let grants = access.column_grants().get(&catalog.column_position(&entry.full_name(), column).ok()?)?;
    let letters = |held: &BTreeSet<_>| {
        String::from_iter(OF_TABLE.iter().filter(|own| held.contains(&own.0)).map(|own| own.1))
    };
    Some(grants.iter().map(|(grantee, held)| grant(grantee, &letters(held), &access.owner)).collect())
}

pub fn of_database(access: &Access) -> Option<Vec<Value>> {
    (*access != lg_catalog::Database::new(0, String::new(), &access.owner).access)
        .then(|| items(access, OF_DATABASE, true))
}

pub fn of_routine(access: &Access) -> Option<Vec<Value>> {
    (*access != lg_catalog::Routine::first_access(&access.owner))
        .then(|| items(access, &[(Execute, "X")], true))
}

/// The rows of `pg_default_acl`.
pub fn defaults(catalog: &Catalog) -> Rows {
    let of_database = catalog.entry(catalog.search.database()).and_then(|own| Some((0, own.defaults()?)));
    let places = of_database.into_iter().chain(catalog.schemas().map(|own| (own.oid, &own.defaults)));
    let all = places.flat_map(|(schema, defaults)| {
        defaults.iter().map(move |((owner, class), access)| (schema, owner, *class, access))
    });
    let rows = all.zip(FIRST_DEFAULT..).map(|((schema, owner, class, access), oid)| {
        let (kind, letters) = [("r", OF_TABLE), ("S", OF_SEQUENCE), ("n", OF_SCHEMA)][class as usize];
        row![oid, role_oid(catalog, owner), schema, kind, items(access, letters, schema == 0)]
    });
    rows.collect()
}
