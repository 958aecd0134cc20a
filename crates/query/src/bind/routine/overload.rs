//! Which of the routines with a name a call means.

use lg_bind::Argument;
use lg_catalog::{Catalog, Declared, ParameterMode, Routine};
use lg_syntax::ast;
use lg_types::{Error, Result, SqlState, error};
use lg_value::{Coercion, Type};

/// A routine that can take a call's arguments.
pub struct Match<'a> {
    pub routine: &'a Routine,
    /// For each of [`Routine::given`].
    pub given: Vec<Given>,
    /// What each argument is taken as, unless that is any row or any type.
    takes: Vec<Option<Type>>,
    /// What `anyelement` stands for.
    element: Option<Type>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Given {
    At(usize),
    /// All arguments from this one on.
    Rest(usize),
    Default,
}

pub fn choose<'a>(catalog: &'a Catalog, call: &'a ast::Call, args: &[Argument]) -> Result<Match<'a>> {
    let all = catalog.routines_named(&call.name.qualifier, &call.name.name);
    let mut found = Vec::<Match>::new();
    for next in all.filter_map(|routine| Match::of(catalog, routine, args)) {
        let is_hidden =
            |own: &Match| own.routine.name.schema != next.routine.name.schema && own.takes == next.takes;
        if !found.iter().any(is_hidden) {
            found.push(next);
        }
    }
    let best = found.iter().map(|own| own.rank(args)).max();
    found.retain(|own| Some(own.rank(args)) == best);
    let spelt = || {
        format!(
            "{}({})",
            call.name,
            Vec::from_iter(args.iter().map(|own| own.value.ty.base().to_string())).join(", ")
        )
    };
    let noun = if call.is_of_procedure { "procedure" } else { "function" };
    match found.pop() {
        None => Err(error!(UNDEFINED_FUNCTION, "{noun} {} does not exist", spelt())),
        Some(_) if !found.is_empty() => {
            Err(Error::new(SqlState(*b"42725"), format!("{noun} {} is not unique", spelt())))
        }
        Some(only) if only.routine.is_procedure == call.is_of_procedure => Ok(only),
        Some(other) => Err(error!(WRONG_OBJECT_TYPE, "{} is a {}", spelt(), other.routine.noun())),
    }
}

impl<'a> Match<'a> {
    fn of(catalog: &Catalog, routine: &'a Routine, args: &[Argument]) -> Option<Match<'a>> {
        let parameters = Vec::from_iter(routine.given());
        let given = vec![Given::Default; parameters.len()];
        let mut found = Match { routine, given, takes: Vec::new(), element: None };
        let rest = parameters.iter().position(|own| own.mode == ParameterMode::Variadic);
        for (place, Argument { name, value }) in args.iter().enumerate() {
            let at = match name {
                Some(_) => {
                    parameters.iter().position(|own| own.name == *name).filter(|&at| Some(at) != rest)?
                }
                None => rest.map_or(place, |rest| place.min(rest)),
            };
            let (declared, is_item) = (&parameters.get(at)?.ty, Some(at) == rest);
            match std::mem::replace(
                &mut found.given[at],
                if is_item { Given::Rest(at) } else { Given::At(place) },
            ) {
                Given::At(_) => return None,
                _ => found.take(catalog, declared, is_item, &value.ty)?,
            }
        }
        let is_left_out = |(own, given): (&&lg_catalog::Parameter, &Given)| {
            *given == Given::Default && own.default.is_none()
        };
        (!parameters.iter().zip(&found.given).any(is_left_out)).then_some(found)
    }

    /// `None` if an argument of the type `given` does not fit.
    fn take(&mut self, catalog: &Catalog, declared: &Declared, is_item: bool, given: &Type) -> Option<()> {
        let ty =
            declared.ty(catalog).map(|ty| if is_item { ty.element().cloned().unwrap_or(ty) } else { ty });
        let fits = match (&ty, declared) {
            _ if *given == Type::Unknown => true,
            (Some(ty), _) => Coercion::Implicit.allows(given, ty),
            (None, Declared::Record) => matches!(given, Type::Record(_)),
            (None, _) => {
                let element =
                    if *declared == Declared::AnyArray && !is_item { given.element()? } else { given }
                        .unlimited();
                *self.element.get_or_insert_with(|| element.clone()) == element
            }
        };
        self.takes.push(ty);
        fits.then_some(())
    }

    /// As in PostgreSQL: the most exact types, then the most preferred ones, then strings for what is untyped.
    fn rank(&self, args: &[Argument]) -> [usize; 5] {
        let count = |test: &dyn Fn(&Type, &Type) -> bool| {
            args.iter()
                .zip(&self.takes)
                .filter(|(arg, ty)| ty.as_ref().is_some_and(|ty| test(&arg.value.ty, ty)))
                .count()
        };
        let is_exact = |given: &Type, ty: &Type| given.unlimited() == ty.unlimited();
        let is_preferred =
            |ty: &Type| matches!(ty, Type::Float8 | Type::Text | Type::TimestampTz | Type::Inet);
        [
            count(&is_exact),
            count(&|given, ty| *given != Type::Unknown && !is_exact(given, ty) && is_preferred(ty)),
            count(&|given, ty| *given == Type::Unknown && ty.is_string()),
            count(&|given, ty| *given == Type::Unknown && is_preferred(ty)),
            usize::from(!self.given.iter().any(|own| matches!(own, Given::Rest(_)))),
        ]
    }

    pub fn type_of(&self, declared: &Declared, catalog: &Catalog) -> Result<Type> {
        let element = || {
            let unknown = || {
                error!(
                    DATATYPE_MISMATCH,
                    "could not determine polymorphic type because input has type unknown"
                )
            };
            self.element.clone().ok_or_else(unknown)
        };
        match declared {
            Declared::AnyElement => element(),
            Declared::AnyArray if element()?.element().is_some() => {
                Err(Error::unsupported("a multidimensional array"))
            }
            Declared::AnyArray => element().map(Type::array),
            other => other.ty(catalog).ok_or_else(|| Error::unsupported("an output of type record")),
        }
    }
}
