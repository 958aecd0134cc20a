//! Makes, changes and drops functions and procedures.

use std::sync::Arc;

use lg_catalog::{
    Column, Declared, Definition, Entry, Language, Oid, Parameter, ParameterMode, Part, Privilege, Routine,
    Traits,
};
use lg_syntax::ast::{
    CreateRoutine, RoutineChange, RoutineKind, RoutineName, RoutineOption, RoutineParameter, RoutineType,
};
use lg_types::{Error, Result, SqlState, error};

use super::{Editor, check_name};
use crate::syntax::refuse;

const MAX_PARAMETERS: usize = 100;

fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState(*b"42P13"), message)
}

fn is_of(kind: RoutineKind, routine: &Routine) -> bool {
    kind == RoutineKind::Routine || routine.is_procedure == (kind == RoutineKind::Procedure)
}

impl Editor<'_> {
    pub(super) fn create_routine(&mut self, create: &CreateRoutine) -> Result<&'static str> {
        lg_catalog::check_routines_are_active()?;
        let name = self.new_name(&create.name)?;
        check_name(&name).and_then(|()| self.check_may_create(name.schema))?;
        let parameters =
            create.parameters.iter().map(|own| self.parameter(own)).collect::<Result<Vec<_>>>()?;
        let (language, body) = language_and_body(&create.options)?;
        let mut routine = Routine {
            oid: 0,
            name,
            is_procedure: create.kind == RoutineKind::Procedure,
            parameters,
            returns: Declared::VOID,
            returns_set: create.returns_set,
            language,
            body,
            traits: Traits::default(),
            access: Routine::first_access(&self.session.role),
            comments: Default::default(),
        };
        let may_be_trigger =
            language == Language::PlPgSql && routine.parameters.is_empty() && !create.returns_set;
        let returns = create.returns.as_ref().map(|own| match self.declared(own)? {
            Declared::Trigger if !may_be_trigger => self.declared_value(own),
            declared => Ok(declared),
        });
        routine.returns = result_of(&routine, returns.transpose()?)?;
        check_parameters(&routine)?;
        set_options(self, &mut routine, &create.options)?;
        if !self.session.is_restoring()? {
            for refusal in lg_routine::compile(&routine)?.refusals {
                let (noun, name) = (routine.noun(), &routine.name);
                self.session
                    .warn(error!(WARNING, "{noun} {name} will fail if it reaches this: {}", refusal.message));
            }
        }
        if create.options.iter().any(|own| matches!(own, RoutineOption::Value(_))) {
            self.fix_names_in(&mut routine)?;
        }
        let old = self
            .catalog
            .overloads(routine.name.schema, &routine.name)
            .find(|own| own.takes_the_same_as(&routine));
        match old.cloned().filter(|_| create.or_replace) {
            Some(old) => {
                self.check_owns(&old)?;
                check_replaces(&routine, &old)?;
                routine = Routine {
                    oid: old.oid,
                    access: old.access.clone(),
                    comments: old.comments.clone(),
                    ..routine
                };
            }
            None => routine.oid = self.new_oid(),
        }
        self.put_routine(routine)?;
        Ok(["CREATE FUNCTION", "CREATE PROCEDURE"][create.kind as usize])
    }

    /// For a body of the form `RETURN value`.
    fn fix_names_in(&mut self, routine: &mut Routine) -> Result<()> {
        if routine.parameters.iter().any(|own| own.ty.is_polymorphic()) {
            return Err(invalid(
                "SQL function with unquoted function body cannot have polymorphic arguments",
            ));
        }
        let resolver = self.resolver()?;
        match resolver.qualified_body(routine, resolver.catalog) {
            Ok(body) => routine.body = body,
            // It fails when it is called.
            Err(lack) if lack.state == SqlState::FEATURE_NOT_SUPPORTED && !routine.traits.is_definer => {}
            Err(error) => return Err(Error { position: None, ..error }),
        }
        Ok(())
    }

    fn declared(&self, written: &RoutineType) -> Result<Declared> {
        match written {
            RoutineType::Named(ty) => {
                crate::resolve::check_type_name(&self.catalog, ty)?;
                lg_query::declared_type(ty, &self.catalog)
                    .or_else(|cause| self.saved_rows(written)?.ok_or(cause))
            }
            RoutineType::OfColumn(name) => crate::routine::column_type(name, &self.catalog).map(|own| own.0),
        }
    }

    /// 0.6.0 saved a relation's rows by its bare name, even if a built-in type has that too. Call where that one cannot be meant.
    fn saved_rows(&self, written: &RoutineType) -> Result<Option<Declared>> {
        let (RoutineType::Named(ty), true) = (written, self.session.is_restoring()?) else { return Ok(None) };
        let oid = ty.name.relation(&self.catalog).ok().and_then(|name| self.catalog.oid(&name));
        let oid = oid.filter(|&oid| self.catalog.row_type(oid).is_some());
        Ok(oid.map(|oid| Declared::Named { oid, is_array: ty.array }))
    }

    /// For a place that neither `trigger` nor `void` can have.
    fn declared_value(&self, written: &RoutineType) -> Result<Declared> {
        match self.declared(written)? {
            own if own == Declared::Trigger || own == Declared::VOID => {
                Ok(self.saved_rows(written)?.unwrap_or(own))
            }
            own => Ok(own),
        }
    }

    fn parameter(
        &mut self,
        RoutineParameter { name, mode, ty, default, .. }: &RoutineParameter,
    ) -> Result<Parameter> {
        let ty = self.declared_value(ty)?;
        let default = match (default, ty.ty(&self.catalog)) {
            (None, _) => None,
            (Some(written), _) if written.eq_ignore_ascii_case("null") => Some(Definition::text("NULL")),
            (Some(written), Some(ty)) => {
                Some(self.resolver()?.default(written, &Column::new(name.clone().unwrap_or_default(), ty))?)
            }
            (Some(_), None) => return Err(Error::unsupported("a default for a parameter of this type")),
        };
        Ok(Parameter { name: name.clone(), mode: *mode, ty, default })
    }

    /// Stored definitions and values go on meaning what they did, or else this fails.
    fn put_routine(&mut self, routine: Routine) -> Result<()> {
        let namesakes =
            self.catalog.overloads(routine.name.schema, &routine.name).filter(|own| own.oid != routine.oid);
        let (namesakes, old) = (Vec::from_iter(namesakes), self.catalog.routine_numbered(routine.oid));
        if namesakes.iter().any(|own| own.takes_the_same_as(&routine)) {
            let message =
                format!("{} \"{}\" already exists with same argument types", routine.noun(), routine.name);
            return Err(Error::new(SqlState(*b"42723"), message));
        }
        let counts = |own: &Routine| {
            let is_open = own.inputs().any(|own| own.mode == ParameterMode::Variadic);
            (
                own.inputs().filter(|own| own.default.is_none()).count(),
                if is_open { usize::MAX } else { own.inputs().count() },
            )
        };
        let is_named = |own: &Routine| self.catalog.dependents(own.oid).next().is_some();
        let overlaps =
            |own: &Routine| counts(own).0 <= counts(&routine).1 && counts(&routine).0 <= counts(own).1;
        let is_new_there = old.is_none_or(|old| old.name != routine.name || counts(old) != counts(&routine));
        let may_capture = is_new_there
            && namesakes.iter().any(|own| overlaps(own) && (is_named(own) || is_named(&routine)));
        let computes_alike = |old: &Routine| {
            let traits = |own: &Traits| (own.volatility, own.is_strict, own.is_definer, own.settings.clone());
            (&old.body, old.language, &old.parameters, traits(&old.traits))
                == (&routine.body, routine.language, &routine.parameters, traits(&routine.traits))
        };
        let is_changed = old.is_some_and(|old| !computes_alike(old));
        refuse([
            (
                may_capture && !self.session.is_restoring()?,
                "a new overload of a function that a view, an index, a check or a default calls",
            ),
            (
                is_changed && self.is_stored(routine.oid),
                "changing a function that an index or a generated column calls",
            ),
        ])?;
        let users = Vec::from_iter(self.catalog.dependents(routine.oid).filter(|_| is_changed).cloned());
        self.catalog.put(routine);
        // A check can call only what is inlined.
        let namespace = crate::system::Vocabulary::beside(&self.catalog);
        users.iter().try_for_each(|user| match user {
            Entry::Table(table) => namespace.constraints(table).map(drop),
            Entry::UserType(own) if let Some(domain) = own.domain() => namespace
                .constraints(&lg_catalog::Table { checks: domain.checks.clone(), ..domain.as_table() })
                .map(drop),
            _ => Ok(()),
        })
    }

    /// Whether rows or index entries hold its results.
    fn is_stored(&self, routine: Oid) -> bool {
        self.catalog.dependents(routine).filter_map(Entry::table).any(|table| {
            let generated = table.columns.iter().flat_map(|column| &column.generated);
            let mut all = table.indexes.iter().flat_map(|index| index.definitions()).chain(generated);
            all.any(|own| own.parts.contains(&Part::Routine(routine)))
        })
    }

    fn check_owns(&self, routine: &Routine) -> Result<()> {
        match self.catalog.acts_as(&self.session.role, &routine.access.owner) {
            true => Ok(()),
            false => {
                Err(error!(INSUFFICIENT_PRIVILEGE, "must be owner of {} {}", routine.noun(), routine.name))
            }
        }
    }

    pub(super) fn routine(
        &self,
        RoutineName { kind, name, parameters }: &RoutineName,
    ) -> Result<Arc<Routine>> {
        let noun = format!("{kind:?}").to_lowercase();
        let inputs = parameters.iter().flatten().filter(|own| own.mode.is_input());
        let types = inputs.map(|own| self.declared_value(&own.ty)).collect::<Result<Vec<_>>>()?;
        _ = self.catalog.schemas_for(&self.catalog.search, &name.qualifier)?;
        let all = || self.catalog.routines_named(&name.qualifier, &name.name);
        let takes_them = |own: &Arc<Routine>| own.inputs().map(|own| &own.ty).eq(&types);
        // A list without modes may have a procedure's outputs too, but a backup's never has.
        let has_modes = parameters.iter().flatten().any(|own| own.has_mode);
        let has_outputs = !has_modes && !all().any(takes_them) && !self.session.is_restoring()?;
        let mut found = all().filter(|own| match parameters {
            Some(_) if has_outputs => own.given().map(|own| &own.ty).eq(&types),
            Some(_) => takes_them(own),
            None => is_of(*kind, own),
        });
        let spelt = || {
            format!("{name}({})", Vec::from_iter(types.iter().map(|own| own.sql(&self.catalog))).join(", "))
        };
        match found.next() {
            None => Err(error!(UNDEFINED_FUNCTION, "{noun} {} does not exist", spelt())),
            Some(first) if parameters.is_none() && found.any(|own| !own.takes_the_same_as(first)) => {
                Err(Error::new(SqlState(*b"42725"), format!("{noun} name \"{name}\" is not unique")))
            }
            Some(first) if !is_of(*kind, first) => {
                Err(error!(WRONG_OBJECT_TYPE, "{} is not a {noun}", spelt()))
            }
            Some(first) => self
                .catalog
                .check_schema(&self.session.role, first.name.schema, Privilege::Usage)
                .map(|()| first.clone()),
        }
    }

    pub(super) fn own_routine(&self, name: &RoutineName) -> Result<Arc<Routine>> {
        self.routine(name).and_then(|routine| self.check_owns(&routine).map(|()| routine))
    }

    /// For `GRANT .. ON ALL FUNCTIONS IN SCHEMA`.
    pub(super) fn own_routines_in(&self, kind: RoutineKind, schemas: &[String]) -> Result<Vec<Arc<Routine>>> {
        let all = self.schemas_named(schemas)?.into_iter().flat_map(|schema| self.catalog.contents(schema));
        let all = all.filter_map(Entry::routine).filter(|own| is_of(kind, own));
        all.map(|own| self.check_owns(own).map(|()| own.clone())).collect()
    }

    pub(super) fn alter_routine(
        &mut self,
        name: &RoutineName,
        change: &RoutineChange,
    ) -> Result<&'static str> {
        let mut routine = Arc::unwrap_or_clone(self.own_routine(name)?);
        match change {
            RoutineChange::Rename(to) => {
                check_name(to).and_then(|()| self.check_may_create(routine.name.schema))?;
                routine.name.local.clone_from(to);
            }
            RoutineChange::SetSchema(schema) => {
                routine.name.schema = self.destination(&routine.name, schema)?
            }
            RoutineChange::SetOwner(owner) => {
                let owner = self.role_or_own(owner);
                self.check_may_give_to(&owner)?;
                routine.access.hand_over(&owner);
            }
            RoutineChange::Options(options) => set_options(self, &mut routine, options)?,
        }
        self.put_routine(routine)?;
        Ok(["ALTER FUNCTION", "ALTER PROCEDURE", "ALTER ROUTINE"][name.kind as usize])
    }

    pub(super) async fn drop_routines(
        &mut self,
        names: &[RoutineName],
        if_exists: bool,
        cascade: bool,
    ) -> Result<()> {
        const MISSING: [SqlState; 3] =
            [SqlState::UNDEFINED_FUNCTION, SqlState::UNDEFINED_OBJECT, SqlState::INVALID_SCHEMA_NAME];
        let (before, mut found) = (self.catalog.clone(), Vec::new());
        for name in names {
            match self.routine(name) {
                Err(error) if MISSING.contains(&error.state) => self.missing(error, if_exists)?,
                Ok(own) if self.owns_schema(own.name.schema) => found.push(own),
                _ => found.push(self.own_routine(name)?),
            }
        }
        found.iter().for_each(|own| self.catalog.remove(own.oid));
        let what =
            Vec::from_iter(found.iter().map(|own| format!("{} {}", own.noun(), own.signature(&before))));
        self.drop_dependents(&before, &what.join(", "), cascade).await
    }
}

fn language_and_body(options: &[RoutineOption]) -> Result<(Language, String)> {
    let (mut language, mut bodies) = (None, Vec::new());
    for option in options {
        match option {
            RoutineOption::Language(name) => language = Some(name.as_str()),
            RoutineOption::Body(body) => bodies.push(body.clone()),
            RoutineOption::Value(value) if *language.get_or_insert("sql") == "sql" => {
                bodies.push(format!("SELECT {value}"))
            }
            RoutineOption::Value(_) => {
                return Err(invalid("inline SQL function body only valid for language SQL"));
            }
            _ => {}
        }
    }
    let language = match language.ok_or_else(|| invalid("no language specified"))? {
        "sql" => Language::Sql,
        "plpgsql" => Language::PlPgSql,
        other => return Err(Error::unsupported(format_args!("the language \"{other}\""))),
    };
    let [body] = bodies.try_into().map_err(|_| invalid("a function must have one body"))?;
    Ok((language, body))
}

/// What its outputs make of it, and else what it was `declared` with.
fn result_of(routine: &Routine, declared: Option<Declared>) -> Result<Declared> {
    let implied = match Vec::from_iter(routine.outputs())[..] {
        [] if routine.is_procedure => Declared::VOID,
        [] => return declared.ok_or_else(|| invalid("function result type must be specified")),
        [only] if !routine.is_procedure => only.ty.clone(),
        _ => Declared::Record,
    };
    match declared.is_none_or(|own| own == implied) {
        true => Ok(implied),
        false => Err(invalid("function result type does not match its OUT parameters")),
    }
}

fn check_parameters(routine @ Routine { parameters, returns, .. }: &Routine) -> Result<()> {
    let repeats = |side: fn(ParameterMode) -> bool| {
        let mut seen = std::collections::BTreeSet::new();
        parameters
            .iter()
            .filter(|own| side(own.mode))
            .flat_map(|own| &own.name)
            .any(|name| !seen.insert(name))
    };
    let is_variadic = |own: &&Parameter| own.mode == ParameterMode::Variadic;
    let is_array = |ty: &Declared| match ty {
        Declared::BuiltIn(ty) => ty.element().is_some(),
        ty => matches!(ty, Declared::Named { is_array: true, .. } | Declared::AnyArray),
    };
    let has = |mode| parameters.iter().any(|own| own.mode == mode);
    let gives_any = routine.outputs().map(|own| &own.ty).chain([returns]).any(Declared::is_polymorphic);
    let flaw = if parameters.len() > MAX_PARAMETERS {
        return Err(Error::new(
            SqlState(*b"54023"),
            format!("functions cannot have more than {MAX_PARAMETERS} arguments"),
        ));
    } else if repeats(ParameterMode::is_input) || repeats(ParameterMode::is_output) {
        "a parameter's name is used more than once"
    } else if routine.given().skip_while(|own| own.default.is_none()).any(|own| own.default.is_none()) {
        "input parameters after one with a default value must also have defaults"
    } else if parameters.iter().any(|own| own.default.is_some() && !own.mode.is_input()) {
        "only input parameters can have default values"
    } else if routine.given().skip_while(|own| !is_variadic(own)).count() > 1
        || routine.given().filter(is_variadic).any(|own| !is_array(&own.ty))
    {
        "VARIADIC parameter must be an array, and the last input parameter"
    } else if has(ParameterMode::Table) && (has(ParameterMode::Out) || has(ParameterMode::InOut)) {
        "OUT and INOUT arguments aren't allowed in TABLE functions"
    } else if gives_any && !routine.inputs().any(|own| own.ty.is_polymorphic()) {
        "cannot determine result data type"
    } else if parameters.iter().any(|own| matches!(own.ty, Declared::Trigger) || own.ty == Declared::VOID) {
        "a parameter cannot be of type trigger or void"
    } else if *returns == Declared::Trigger && (routine.language == Language::Sql || !parameters.is_empty()) {
        "a trigger function must be in PL/pgSQL, and cannot have declared arguments"
    } else {
        return Ok(());
    };
    Err(invalid(flaw))
}

/// Its callers must still bind as they did.
fn check_replaces(new: &Routine, old: &Routine) -> Result<()> {
    let outputs = |own: &Routine| Vec::from_iter(own.outputs().map(|own| (own.name.clone(), own.ty.clone())));
    let pairs = || old.inputs().zip(new.inputs());
    let flaw = if new.is_procedure != old.is_procedure {
        return Err(error!(WRONG_OBJECT_TYPE, "cannot change routine kind"));
    } else if (&new.returns, new.returns_set) != (&old.returns, old.returns_set)
        || new.returns == Declared::Record && outputs(new) != outputs(old)
    {
        "cannot change return type of existing function"
    } else if pairs().any(|(old, new)| old.name.is_some() && old.name != new.name) {
        "cannot change name of input parameter"
    } else if pairs().any(|(old, new)| old.default.is_some() && new.default.is_none()) {
        "cannot remove parameter defaults from existing function"
    } else {
        return Ok(());
    };
    Err(invalid(flaw).with_detail(format!("Use DROP {} first.", old.noun().to_uppercase())))
}

fn set_options(editor: &Editor, routine: &mut Routine, options: &[RoutineOption]) -> Result<()> {
    use RoutineOption::*;
    let positive = |number: &str| {
        let number = number.parse().ok().filter(|own: &f32| own.is_finite() && *own > 0.0);
        number.ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "COST and ROWS must be positive"))
    };
    for option in options {
        match option {
            Language(_) | Body(_) | Value(_) => {}
            Definer(on) => routine.traits.is_definer = *on,
            Set(preset) => editor.apply_preset(&mut routine.traits.settings, preset)?,
            _ if routine.is_procedure => return Err(invalid("invalid attribute in procedure definition")),
            Volatility(volatility) => routine.traits.volatility = *volatility,
            Strict(on) => routine.traits.is_strict = *on,
            Parallel(parallel) => routine.traits.parallel = *parallel,
            Cost(cost) => routine.traits.cost = Some(positive(cost)?),
            Rows(_) if !routine.returns_set => {
                return Err(error!(
                    INVALID_PARAMETER_VALUE,
                    "ROWS is not applicable when function does not return a set"
                ));
            }
            Rows(rows) => routine.traits.rows = Some(positive(rows)?),
        }
    }
    Ok(())
}
