//! Functions and procedures, as the catalogs list them and as a backup makes them again.

use lg_catalog::{
    Catalog, Declared, Oid, Parallel, Parameter, ParameterMode, Privilege, Routine, Volatility,
};
use lg_value::{Type, Value, quote_identifier as quoted, quote_literal};

use crate::defaults::respelt;
use crate::objects::role_oid;
use crate::pg_catalog::ARRAY_IN;
use crate::schemas::{preset_clauses, preset_list};
use crate::standard::{is_shown, named, type_names};
use crate::{Rows, Script, acl, row};

/// With PostgreSQL's numbers.
const LANGUAGES: [(Oid, &str); 2] = [(14, "sql"), (13568, "plpgsql")];
/// A row type has its relation's number, and its array one far above all others.
pub const ARRAY_OF_ROWS: Oid = 0x5000_0000;
const RECORD: Oid = 2249;
const RECORD_ARRAY: Oid = 2287;

pub fn languages(_: &Catalog) -> Rows {
    LANGUAGES.map(|(oid, name)| row![oid, name, 10, name != "sql", true, 0, 0, 0]).into()
}

fn type_oid(catalog: &Catalog, ty: &Declared) -> Oid {
    match *ty {
        Declared::BuiltIn(ref ty) => ty.oid(),
        Declared::Named { oid, is_array: false } => oid,
        Declared::Named { oid, .. } => {
            oid + if catalog.type_numbered(oid).is_some() { 1 } else { ARRAY_OF_ROWS }
        }
        _ => Declared::PSEUDO.iter().find(|own| own.0 == *ty).map_or(0, |own| own.2),
    }
}

/// That of a type which only routines have.
pub fn type_name(catalog: &Catalog, number: Oid) -> Option<String> {
    if number == RECORD_ARRAY {
        return Some("record[]".into());
    }
    let of_rows = |oid, is_array| {
        catalog.row_type(oid).filter(|_| !catalog.hides(oid)).map(|_| Declared::Named { oid, is_array })
    };
    let pseudo = Declared::PSEUDO.into_iter().find(|own| own.2 == number).map(|own| own.0);
    let ty = pseudo
        .or_else(|| of_rows(number, false))
        .or_else(|| of_rows(number.checked_sub(ARRAY_OF_ROWS)?, true));
    Some(ty?.sql(catalog))
}

/// Their rows in `pg_type`.
pub fn pseudo_types(owner: Oid) -> Rows {
    let describe = |(ty, name, oid): (Declared, &str, Oid)| {
        let size = if matches!(ty, Declared::Record | Declared::AnyArray) { -1 } else { 4 };
        let array = if oid == RECORD { RECORD_ARRAY } else { 0 };
        row![oid, name, size, "p", "P", 0, array, Value::reference(0, &format!("{name}_in")), 0, owner]
    };
    let input = Value::reference(ARRAY_IN.0, ARRAY_IN.1);
    let array = row![RECORD_ARRAY, "_record", -1, "p", "P", RECORD, 0, input, 0, owner];
    Declared::PSEUDO.into_iter().map(describe).chain([array]).collect()
}

/// The rows of `pg_proc`.
pub fn rows(catalog: &Catalog) -> Rows {
    let describe = |own @ Routine { traits, parameters, .. }: &Routine| {
        let each = |is_shown: bool, item: &dyn Fn(&Parameter) -> Value| {
            is_shown.then(|| Vec::from_iter(parameters.iter().map(item)))
        };
        let has_modes = parameters.iter().any(|own| own.mode != ParameterMode::In);
        let inputs = Vec::from_iter(own.inputs().map(|own| type_oid(catalog, &own.ty).to_string()));
        let variadic = own.inputs().find(|own| own.mode == ParameterMode::Variadic);
        let element =
            variadic.map(|own| own.ty.ty(catalog).and_then(|ty| ty.element().map(Type::oid)).unwrap_or(2283));
        [
            row![own.oid, &*own.name.local, own.name.schema, role_oid(catalog, &own.access.owner)],
            row![LANGUAGES[own.language as usize].0, &own.noun()[..1], own.returns_set],
            row![
                ["i", "s", "v"][traits.volatility as usize],
                inputs.len() as i64,
                type_oid(catalog, &own.returns)
            ],
            row![
                inputs.join(" "),
                &*own.body,
                acl::of_routine(&own.access),
                traits.is_strict,
                traits.is_definer
            ],
            row![["s", "r", "u"][traits.parallel as usize], f64::from(traits.cost.unwrap_or(100.0))],
            row![
                f64::from(traits.rows.unwrap_or(if own.returns_set { 1000.0 } else { 0.0 })),
                preset_list(&traits.settings)
            ],
            row![
                parameters.iter().flat_map(|own| &own.default).count() as i64,
                element.unwrap_or(0),
                each(has_modes, &|own| type_oid(catalog, &own.ty).into()),
                each(has_modes, &|own| ["i", "o", "b", "v", "t"][own.mode as usize].into()),
                each(parameters.iter().any(|own| own.name.is_some()), &|own| own
                    .name
                    .clone()
                    .unwrap_or_default()
                    .into()),
            ],
        ]
        .concat()
    };
    catalog.routines().map(|own| describe(own)).collect()
}

/// The rows of `information_schema.routines`.
pub fn standard_rows(catalog: &Catalog, role: &str) -> Rows {
    let describe = |own: &Routine| {
        let ty = match own.returns.ty(catalog) {
            _ if own.is_procedure => None,
            Some(Type::Record(_)) => Some("USER-DEFINED".into()),
            Some(ty) => Some(type_names(catalog, &ty).0),
            None => Some(own.returns.sql(catalog)),
        };
        let body = catalog.acts_as(role, &own.access.owner).then_some(&*own.body);
        let (language, security) =
            (LANGUAGES[own.language as usize].1, if own.traits.is_definer { "DEFINER" } else { "INVOKER" });
        let rest = named(
            catalog,
            &own.name,
            row![own.noun().to_uppercase(), ty, body, language.to_uppercase(), security],
        );
        named(catalog, &own.name.sibling(&format!("{}_{}", own.name, own.oid)), rest)
    };
    let shown = catalog.routines().filter(|own| is_shown(catalog, role, &own.access, &[Privilege::Execute]));
    shown.map(|own| describe(own)).collect()
}

fn spell(catalog: &Catalog, routine: &Routine, parameter: &Parameter) -> String {
    let mode = match parameter.mode {
        ParameterMode::In if routine.is_procedure => "IN ",
        mode => ["", "OUT ", "INOUT ", "VARIADIC ", ""][mode as usize],
    };
    let name = parameter.name.as_ref().map(|name| quoted(name) + " ").unwrap_or_default();
    format!("{mode}{name}{}", parameter.ty.sql(catalog))
}

/// `default` spells each default, if they are wanted.
pub fn arguments(catalog: &Catalog, routine: &Routine, default: Option<fn(String) -> String>) -> String {
    let spell = |own: &Parameter| {
        let default = own
            .default
            .as_ref()
            .zip(default)
            .map(|(value, spell)| format!(" DEFAULT {}", spell(value.sql(catalog))));
        spell(catalog, routine, own) + &default.unwrap_or_default()
    };
    Vec::from_iter(routine.parameters.iter().filter(|own| own.mode != ParameterMode::Table).map(spell))
        .join(", ")
}

/// What follows `RETURNS`.
pub fn result(catalog: &Catalog, routine: &Routine) -> Option<String> {
    let columns = routine.parameters.iter().filter(|own| own.mode == ParameterMode::Table);
    match &Vec::from_iter(columns.map(|own| spell(catalog, routine, own)))[..] {
        _ if routine.is_procedure => None,
        [] => Some(format!(
            "{}{}",
            if routine.returns_set { "SETOF " } else { "" },
            routine.returns.sql(catalog)
        )),
        columns => Some(format!("TABLE({})", columns.join(", "))),
    }
}

/// As `pg_get_functiondef` has it.
pub fn definition(catalog: &Catalog, routine: &Routine) -> String {
    let mut tags = (0..).map(|more| format!("${}{}$", routine.noun(), "x".repeat(more)));
    let tag = tags.find(|tag| !routine.body.contains(&tag[..tag.len() - 1])).unwrap_or_default();
    format!("CREATE OR REPLACE {}\nAS {tag}{}{tag}\n", heading(catalog, routine, respelt), routine.body)
}

fn heading(
    catalog: &Catalog,
    routine @ Routine { traits, .. }: &Routine,
    default: fn(String) -> String,
) -> String {
    let (kind, name) = (routine.noun().to_uppercase(), catalog.qualified_sql(&routine.name));
    let words = [
        (traits.volatility != Volatility::Volatile)
            .then(|| format!("{:?}", traits.volatility).to_uppercase()),
        (traits.parallel != Parallel::Unsafe)
            .then(|| format!("PARALLEL {:?}", traits.parallel).to_uppercase()),
        traits.is_strict.then(|| "STRICT".into()),
        traits.is_definer.then(|| "SECURITY DEFINER".into()),
        traits.cost.map(|cost| format!("COST {cost}")),
        traits.rows.map(|rows| format!("ROWS {rows}")),
    ];
    let language = LANGUAGES[routine.language as usize].1;
    let lines = [
        Some(format!("{kind} {name}({})", arguments(catalog, routine, Some(default)))),
        result(catalog, routine).map(|result| format!("RETURNS {result}")),
        Some(format!("LANGUAGE {language}")),
        words.into_iter().flatten().reduce(|all, word| format!("{all} {word}")),
    ];
    Vec::from_iter(lines.into_iter().flatten().chain(preset_clauses(&traits.settings, "TO"))).join("\n ")
}

/// As `ALTER`, `GRANT` and `COMMENT` name it.
pub fn object(catalog: &Catalog, routine: &Routine) -> String {
    format!("ROUTINE {}", routine.signature(catalog))
}

/// The number of any type that a routine can have.
pub fn type_named(catalog: &Catalog, text: &str) -> Option<Oid> {
    let written = lg_syntax::type_name(text).ok()?;
    let relation =
        || catalog.oid(&written.name.relation(catalog).ok()?).filter(|&oid| catalog.row_type(oid).is_some());
    let named = written.name.user_type(catalog).map(|own| own.oid).or_else(relation);
    let pseudo = Declared::PSEUDO
        .into_iter()
        .find(|own| Some(own.1) == written.name.builtin() && !written.array)
        .map(|own| own.0);
    let void = (written.name.builtin() == Some("void") && !written.array).then_some(Type::Void);
    let built_in = lg_bind::data_type(&written).ok().or(void).map(Declared::BuiltIn);
    let named = named.map(|oid| Declared::Named { oid, is_array: written.array });
    Some(type_oid(catalog, &built_in.or(pseudo).or(named)?))
}

/// What `'f(int)'::regprocedure` names, or else `'f'::regproc`.
pub fn named_in<'a>(catalog: &'a Catalog, text: &str) -> Option<&'a Routine> {
    let (name, list) =
        text.split_once('(').map_or((text, None), |(name, rest)| (name, rest.trim_end().strip_suffix(')')));
    let name = lg_syntax::qualified_name(name).ok()?;
    let oid_of = |written| type_named(catalog, written);
    let types =
        list.map(|list| Vec::from_iter(list.split(',').filter(|own| !own.trim().is_empty()).map(oid_of)));
    let takes = |own: &Routine| Vec::from_iter(own.inputs().map(|own| Some(type_oid(catalog, &own.ty))));
    let mut all = catalog
        .routines_named(&name.qualifier, &name.name)
        .filter(|own| types.as_ref().is_none_or(|types| *types == takes(own)));
    let oid = all.next().filter(|_| types.is_some() || all.next().is_none())?.oid;
    catalog.routine_numbered(oid).map(|own| &**own)
}

impl Script {
    pub(crate) fn routine(&mut self, catalog: &Catalog, routine: &Routine) {
        let (heading, body) = (heading(catalog, routine, |written| written), quote_literal(&routine.body));
        self.list(catalog, "ROUTINE", &routine.name.sibling(&routine.signature(catalog)));
        // Until it has its owner and its rights, it must not run as the one who restores.
        let object = object(catalog, routine);
        self.before_rows.push(format!("CREATE {heading} AS {body}; REVOKE ALL ON {object} FROM PUBLIC"));
        self.after_rows.extend(crate::rights::owner_and_grants(&object, &object, &routine.access));
    }
}
