//! Functions and procedures (journal/routines.md).

use std::sync::Arc;

use lg_value::{Fields, Type};
use serde::{Deserialize, Serialize};

use crate::{
    Access, Catalog, Comments, Definition, Entry, FullName, Oid, PUBLIC, Presets, Privilege, Space,
    is_default,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Routine {
    pub oid: Oid,
    pub name: FullName,
    pub is_procedure: bool,
    pub parameters: Vec<Parameter>,
    /// With several outputs, or any of a procedure, it is a [`Declared::Record`] of those.
    pub returns: Declared,
    pub returns_set: bool,
    pub language: Language,
    /// Its names are looked up as it runs, so nothing that it names is kept from being dropped.
    pub body: String,
    pub traits: Traits,
    pub access: Access,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comments: Comments,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameter {
    pub name: Option<String>,
    pub mode: ParameterMode,
    pub ty: Declared,
    pub default: Option<Definition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    Variadic,
    /// A column of `RETURNS TABLE`.
    Table,
}

/// A type as a routine's parameter, result or variable has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Declared {
    BuiltIn(Type),
    /// A user's type, or the row of a table or a view, as it is at each call.
    Named {
        oid: Oid,
        is_array: bool,
    },
    /// Any row.
    Record,
    Trigger,
    AnyElement,
    AnyArray,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Language {
    Sql,
    PlPgSql,
}

/// What `ALTER FUNCTION` can change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traits {
    pub volatility: Volatility,
    /// A NULL argument makes its result NULL, and it does not run.
    pub is_strict: bool,
    /// It runs as its owner.
    pub is_definer: bool,
    pub settings: Presets,
    /// No plan depends on these three. Dumps keep them.
    pub parallel: Parallel,
    pub cost: Option<f32>,
    pub rows: Option<f32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Volatility {
    Immutable,
    Stable,
    #[default]
    Volatile,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parallel {
    Safe,
    Restricted,
    #[default]
    Unsafe,
}

/// The names by which a routine's statement reads variables.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Variables {
    /// For each parameter, the parts of its name. One of type `void` stands for a field that its row lacks.
    pub names: Vec<Vec<String>>,
    pub precedence: Precedence,
    /// For each parameter, unless all have the database's.
    pub collations: Vec<Option<lg_value::Collation>>,
    pub values: Constants,
}

/// The values of the variables, for a statement that can have no parameters. No plan with any is shared.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Constants(pub Vec<(Type, lg_value::Value)>);

impl Eq for Constants {}

impl std::hash::Hash for Constants {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.len().hash(state);
    }
}

impl Variables {
    pub fn new(names: Vec<Vec<String>>, precedence: Precedence) -> Variables {
        Variables { names, precedence, collations: Vec::new(), values: Constants::default() }
    }
}

/// What a name means if both a variable and a column have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Precedence {
    Neither,
    Variable,
    Column,
}

/// Fails if a node may still lack routines and composite types.
pub fn check_routines_are_active() -> lg_types::Result<()> {
    const SINCE: lg_types::release::Version = 6;
    if !lg_value::is_active(SINCE) {
        return Err(lg_types::Error::unsupported(
            "a function, a procedure or a composite type, during an upgrade,",
        )
        .with_detail("leasegrid finalize turns it on."));
    }
    Ok(())
}

impl ParameterMode {
    pub fn is_input(self) -> bool {
        !matches!(self, ParameterMode::Out | ParameterMode::Table)
    }

    pub fn is_output(self) -> bool {
        !matches!(self, ParameterMode::In | ParameterMode::Variadic)
    }
}

impl Declared {
    pub const VOID: Declared = Declared::BuiltIn(Type::Void);

    /// The types that stand for others, each with its name and its number.
    pub const PSEUDO: [(Declared, &str, Oid); 4] = [
        (Declared::Record, "record", 2249),
        (Declared::Trigger, "trigger", 2279),
        (Declared::AnyElement, "anyelement", 2283),
        (Declared::AnyArray, "anyarray", 2277),
    ];

    /// `None` if only a call can tell.
    pub fn ty(&self, catalog: &Catalog) -> Option<Type> {
        match *self {
            Declared::BuiltIn(ref ty) => Some(ty.clone()),
            Declared::Named { oid, is_array } => {
                let ty = catalog.type_numbered(oid).map(|own| own.ty()).or_else(|| catalog.row_type(oid))?;
                Some(if is_array { ty.array() } else { ty })
            }
            _ => None,
        }
    }

    pub fn named(&self) -> Option<Oid> {
        if let Declared::Named { oid, .. } = self { Some(*oid) } else { None }
    }

    pub fn is_polymorphic(&self) -> bool {
        matches!(self, Declared::AnyElement | Declared::AnyArray)
    }

    pub fn sql(&self, catalog: &Catalog) -> String {
        match *self {
            Declared::BuiltIn(ref ty) => ty.to_string(),
            Declared::Named { oid, is_array } => {
                let name = catalog.entry(oid).map(|own| catalog.type_name_sql(own));
                name.unwrap_or_default() + if is_array { "[]" } else { "" }
            }
            _ => String::from_iter(Declared::PSEUDO.iter().filter(|own| own.0 == *self).map(|own| own.1)),
        }
    }
}

impl Routine {
    /// Everyone may call a new one.
    pub fn first_access(owner: &str) -> Access {
        let mut access = Access::owned_by(owner);
        access.set(PUBLIC, &[Privilege::Execute], true);
        access
    }

    pub fn noun(&self) -> &'static str {
        if self.is_procedure { "procedure" } else { "function" }
    }

    /// Their types tell it from its namesakes.
    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|own| own.mode.is_input())
    }

    pub fn outputs(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|own| own.mode.is_output())
    }

    /// A `CALL` has arguments for outputs too.
    pub fn is_given(&self, parameter: &Parameter) -> bool {
        self.is_procedure || parameter.mode.is_input()
    }

    pub fn given(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|own| self.is_given(own))
    }

    pub fn takes_the_same_as(&self, other: &Routine) -> bool {
        self.inputs().map(|own| &own.ty).eq(other.inputs().map(|own| &own.ty))
    }

    /// Whether it is found without its schema.
    pub fn is_visible(&self, catalog: &Catalog) -> bool {
        let first = catalog.routines_named(&[], &self.name).find(|own| own.takes_the_same_as(self));
        first.is_some_and(|own| own.oid == self.oid)
    }

    pub fn name_sql(&self, catalog: &Catalog) -> String {
        if self.is_visible(catalog) {
            lg_value::quote_identifier(&self.name)
        } else {
            catalog.qualified_sql(&self.name)
        }
    }

    /// `f(integer,text)`, which names it among its overloads.
    pub fn signature(&self, catalog: &Catalog) -> String {
        let name = self.name_sql(catalog);
        format!("{name}({})", Vec::from_iter(self.inputs().map(|own| own.ty.sql(catalog))).join(","))
    }

    /// The objects that its types and defaults name.
    pub fn needs(&self) -> impl Iterator<Item = Oid> {
        let types = self.parameters.iter().map(|own| &own.ty).chain([&self.returns]);
        let defaults = self.parameters.iter().flat_map(|own| &own.default);
        types.filter_map(Declared::named).chain(defaults.flat_map(Definition::objects))
    }

    pub fn is_whole(&self, catalog: &Catalog) -> bool {
        self.needs().all(|oid| catalog.entry_with(oid).is_some())
    }
}

impl Catalog {
    /// That of a table or a view.
    pub fn row_type(&self, relation: Oid) -> Option<Type> {
        Some(Type::Record(match self.entry(relation)? {
            Entry::Table(own) => {
                Fields::named(own.visible().map(|(_, own)| (own.name.clone(), own.ty.clone())))
            }
            Entry::View(own) => Fields::named(own.columns.iter().cloned()),
            _ => return None,
        }))
    }

    pub fn routine_numbered(&self, oid: Oid) -> Option<&Arc<Routine>> {
        self.entry(oid)?.routine()
    }

    pub fn has_routines(&self) -> bool {
        self.all(Space::Routines).next().is_some()
    }

    /// In the order of the search path. Anyone may make a temporary one, so only its full name finds that.
    pub fn routines_named<'a>(
        &'a self,
        qualifier: &'a [String],
        name: &'a str,
    ) -> impl Iterator<Item = &'a Arc<Routine>> {
        let schemas = self.has_routines().then(|| self.schemas_for(&self.search, qualifier).ok()).flatten();
        let is_meant = |schema: &Oid| !qualifier.is_empty() || Some(*schema) != self.search.temporary;
        schemas.into_iter().flatten().filter(is_meant).flat_map(move |schema| self.overloads(schema, name))
    }

    pub fn check_execute(&self, role: &str, routine: &Routine) -> lg_types::Result<()> {
        if self.allows(role, &routine.access, Privilege::Execute) {
            return Ok(());
        }
        let (noun, name) = (routine.noun(), &routine.name);
        Err(lg_types::error!(INSUFFICIENT_PRIVILEGE, "permission denied for {noun} {name}"))
    }
}
