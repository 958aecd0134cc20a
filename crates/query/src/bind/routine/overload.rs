//! Which of the routines with a name a call means.

use lg_bind::Argument;
use lg_catalog::{Catalog, Declared, Oid, ParameterMode, Routine};
use lg_syntax::ast;
use lg_types::{Error, Result, SqlState, error};
use lg_value::{Coercion, Expr, Kind, Type};

use super::Binder;

/// A routine that can take a call's arguments.
pub struct Match<'a> {
    pub routine: &'a Routine,
    /// For each of [`Routine::given`].
    pub given: Vec<Given>,
    /// What each argument is taken as, unless that is any row or any type.
    takes: Vec<Option<Type>>,
    /// As [`Domain`].
    domains: Vec<Option<Oid>>,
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

/// An argument's domain, or the table or type whose row it is. `None` if there is no telling whether it has one.
type Domain = Option<Option<Oid>>;

impl<'a> Binder<'a> {
    pub(super) fn choose<'c>(&self, call: &'c ast::Call, args: &[Argument]) -> Result<Match<'c>>
    where
        'a: 'c,
    {
        let domains = || {
            call.args
                .iter()
                .zip(args)
                .map(|(written, arg)| self.domain_of(&written.value, &arg.value))
                .collect()
        };
        // A definition of 0.6.0 may count on its guess.
        let may_guess = self.notes.is_some() || !self.names_need_usage();
        choose(self.catalog, call, args, domains, may_guess)
    }

    fn domain_of(&self, written: &ast::Expr, value: &Expr) -> Domain {
        match (written, &value.kind) {
            (ast::Expr::Cast(_, to), _) if is_row(&value.ty) => {
                super::declared_type(to, self.catalog).ok().map(|own| own.named())
            }
            (ast::Expr::Column(name), _)
                if is_row(&value.ty)
                    && let Ok(fields) = self.table_fields(&name.name) =>
            {
                fields.iter().find_map(|own| own.stored).map(|(table, _)| Some(table))
            }
            (ast::Expr::Cast(_, to), _) => {
                Some(to.name.user_type(self.catalog).filter(|own| own.domain().is_some()).map(|own| own.oid))
            }
            (ast::Expr::Column(_), Kind::Column(id)) if self.over_one_row.is_none() => {
                self.stored.get(id).copied()
            }
            (ast::Expr::Call(_), _) => None,
            (ast::Expr::Literal(..), _) | (_, Kind::Arithmetic(_)) => Some(None),
            _ => None,
        }
    }
}

/// By PostgreSQL's rules, in their order.
fn choose<'a>(
    catalog: &'a Catalog,
    call: &'a ast::Call,
    args: &[Argument],
    domains: impl FnOnce() -> Option<Vec<Option<Oid>>>,
    may_guess: bool,
) -> Result<Match<'a>> {
    let all = catalog.routines_named(&call.name.qualifier, &call.name.name);
    let mut found = Vec::<Match>::new();
    for next in all.filter_map(|routine| Match::of(catalog, routine, args)) {
        let is_hidden =
            |own: &Match| own.routine.name.schema != next.routine.name.schema && own.takes == next.takes;
        if !found.iter().any(is_hidden) {
            found.push(next);
        }
    }
    keep_best(&mut found, |own| own.typed_rank(args));
    let untyped = || (0..args.len()).filter(|&at| args[at].value.ty == Type::Unknown);
    let has_category = |found: &[Match], at: usize| {
        let categories = || found.iter().map(|own| own.takes[at].as_ref().map(category));
        categories().any(|own| own == Some(Category::String)) || categories().min() == categories().max()
    };
    if untyped().all(|at| has_category(&found, at)) {
        keep_best(&mut found, |own| own.untyped_rank(args));
    }
    // If all the others have one type, the untyped may have it too.
    let mut typed = args.iter().map(|arg| arg.value.ty.unlimited()).filter(|ty| *ty != Type::Unknown);
    if let Some(ty) = typed.next().filter(|first| typed.all(|ty| ty == *first)) {
        let takes_it = |own: &Match| {
            untyped().all(|at| own.takes[at].as_ref().is_none_or(|own| Coercion::Implicit.allows(&ty, own)))
        };
        if found.iter().filter(|own| takes_it(own)).count() == 1 {
            found.retain(takes_it);
        }
    }
    if may_guess {
        keep_best(&mut found, |own| own.untyped_rank(args));
    }
    if found.len() > 1
        && found.iter().all(|own| own.takes == found[0].takes)
        && let Some(given) = domains()
    {
        keep_best(&mut found, |own| {
            (own.domains == given, own.domains.iter().filter(|own| own.is_none()).count())
        });
    }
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

fn is_row(ty: &Type) -> bool {
    matches!(ty, Type::Record(_))
}

fn keep_best<R: Ord>(found: &mut Vec<Match>, rank: impl Fn(&Match) -> R) {
    let best = found.iter().map(&rank).max();
    found.retain(|own| Some(rank(own)) == best);
}

/// What an untyped argument is taken for. Each has at most one preferred type.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Category {
    String,
    Number,
    Time,
    Network,
    Other,
}

fn category(ty: &Type) -> Category {
    match ty {
        _ if ty.is_string() => Category::String,
        _ if ty.is_number() => Category::Number,
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => Category::Time,
        Type::Inet | Type::Cidr => Category::Network,
        _ => Category::Other,
    }
}

fn is_preferred(ty: &Type) -> bool {
    matches!(ty, Type::Float8 | Type::Text | Type::TimestampTz | Type::Inet)
}

impl<'a> Match<'a> {
    fn of(catalog: &Catalog, routine: &'a Routine, args: &[Argument]) -> Option<Match<'a>> {
        let parameters = Vec::from_iter(routine.given());
        let given = vec![Given::Default; parameters.len()];
        let mut found = Match { routine, given, takes: Vec::new(), domains: Vec::new(), element: None };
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
        let is_own =
            |&oid: &Oid| ty.as_ref().is_some_and(is_row) || catalog.domains(Some(oid)).next().is_some();
        self.domains.push(declared.named().filter(is_own));
        self.takes.push(ty);
        fits.then_some(())
    }

    /// The arguments whose own types pass `test`, beside those that they are taken as.
    fn count(&self, args: &[Argument], test: impl Fn(&Type, &Type) -> bool) -> usize {
        let pairs = args.iter().zip(&self.takes);
        pairs.filter(|(arg, ty)| ty.as_ref().is_some_and(|ty| test(&arg.value.ty, ty))).count()
    }

    /// The most exact types, and then the most preferred ones.
    fn typed_rank(&self, args: &[Argument]) -> [usize; 2] {
        let is_exact = |given: &Type, ty: &Type| given.unlimited() == ty.unlimited();
        [
            self.count(args, is_exact),
            self.count(args, |given, ty| *given != Type::Unknown && !is_exact(given, ty) && is_preferred(ty)),
        ]
    }

    /// Strings for what is untyped, and then preferred types. A variadic function comes last.
    fn untyped_rank(&self, args: &[Argument]) -> [usize; 3] {
        [
            self.count(args, |given, ty| *given == Type::Unknown && ty.is_string()),
            self.count(args, |given, ty| *given == Type::Unknown && is_preferred(ty)),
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
