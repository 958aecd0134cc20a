//! `CREATE`, `ALTER` and `DROP` of a function or a procedure, and `DO` and `CALL`.

use lg_catalog::{Parallel, ParameterMode, Volatility};
use lg_types::Result;

use super::{Parser, unsupported};
use crate::ast::{
    Command, CreateRoutine, Data, Define, Expr, Name, Output, RoutineChange, RoutineKind, RoutineName,
    RoutineOption, RoutineParameter, RoutineType, Select,
};
use crate::keyword::Class;

/// A type that begins with a word which could be a parameter's name.
const AFTER_TYPE: [&str; 10] = [",", ")", "default", "=", "(", "[", ".", "%", "array", ""];

impl Parser<'_> {
    pub(super) fn routine_kind(&mut self) -> Option<RoutineKind> {
        Some(match self.eat_any(&["function", "procedure", "routine"])? {
            "function" => RoutineKind::Function,
            "procedure" => RoutineKind::Procedure,
            _ => RoutineKind::Routine,
        })
    }

    pub(super) fn routine_statement(&mut self, verb: &str, kind: RoutineKind) -> Result<Define> {
        Ok(match verb {
            "drop" => Define::DropRoutines {
                kind,
                if_exists: self.eat("if exists"),
                names: self.list(|parser| parser.routine_name(kind))?,
                cascade: self.cascade(),
            },
            "alter" => {
                Define::AlterRoutine { name: self.routine_name(kind)?, change: self.routine_change()? }
            }
            _ if kind == RoutineKind::Routine => return unsupported("CREATE ROUTINE"),
            _ => Define::CreateRoutine(self.create_routine(kind, verb != "create")?),
        })
    }

    pub(super) fn name_of_routine(&mut self) -> Result<Name> {
        self.dotted(if self.ahead(1).text == "(" { Self::function_name } else { Self::name })
    }

    pub(super) fn routine_name(&mut self, kind: RoutineKind) -> Result<RoutineName> {
        let name = match self.is_name(0, &[Class::Function]) && self.ahead(1).text != "." {
            true => Name::new(self.function_name()?),
            false => self.name_of_routine()?,
        };
        let parameters = self.sees("(").then(|| self.parameters(false)).transpose()?;
        Ok(RoutineName { kind, name, parameters })
    }

    fn parameters(&mut self, with_defaults: bool) -> Result<Vec<RoutineParameter>> {
        if self.eat("( )") {
            return Ok(Vec::new());
        }
        self.bracketed_list(|parser| {
            let early_mode = parser.parameter_mode();
            let has_name = parser.is_name(0, &[Class::Function])
                && !AFTER_TYPE.contains(&parser.ahead(1).text)
                && !parser.sees("double precision");
            let name = has_name.then(|| parser.function_name()).transpose()?;
            let mode = early_mode.or_else(|| parser.parameter_mode());
            let (has_mode, mode) = (mode.is_some(), mode.unwrap_or(ParameterMode::In));
            let ty = parser.routine_type()?;
            let has_default = with_defaults && parser.eat_any(&["default", "="]).is_some();
            let default = has_default.then(|| parser.written(Self::expr)).transpose()?;
            Ok(RoutineParameter { name, mode, has_mode, ty, default })
        })
    }

    fn parameter_mode(&mut self) -> Option<ParameterMode> {
        Some(match self.eat_any(&["in out", "inout", "in", "out", "variadic"])? {
            "in" => ParameterMode::In,
            "out" => ParameterMode::Out,
            "variadic" => ParameterMode::Variadic,
            _ => ParameterMode::InOut,
        })
    }

    fn routine_type(&mut self) -> Result<RoutineType> {
        let ty = self.type_name()?;
        let is_column = !ty.name.qualifier.is_empty() && ty.modifiers.is_empty() && !ty.array;
        Ok(if is_column && self.eat("% type") {
            RoutineType::OfColumn(ty.name)
        } else {
            RoutineType::Named(ty)
        })
    }

    fn create_routine(&mut self, kind: RoutineKind, or_replace: bool) -> Result<CreateRoutine> {
        let (name, mut parameters) = (self.name_of_routine()?, self.parameters(true)?);
        let (mut returns, mut returns_set) = (None, false);
        if kind == RoutineKind::Function && !self.sees("returns null") && self.eat("returns") {
            returns_set = matches!(self.peek(), "table" | "setof");
            if self.eat("table") {
                parameters.extend(self.bracketed_list(|parser| {
                    let (name, ty) = (Some(parser.function_name()?), parser.routine_type()?);
                    Ok(RoutineParameter {
                        name,
                        mode: ParameterMode::Table,
                        has_mode: true,
                        ty,
                        default: None,
                    })
                })?);
            } else {
                self.eat("setof");
                returns = Some(self.routine_type()?);
            }
        }
        let mut options = self.routine_options(true)?;
        self.refuse_any("", &["begin atomic"])?;
        options.extend(self.after("return", |parser| parser.written(Self::expr))?.map(RoutineOption::Value));
        Ok(CreateRoutine { kind, name, or_replace, parameters, returns, returns_set, options })
    }

    fn routine_options(&mut self, is_new: bool) -> Result<Vec<RoutineOption>> {
        use RoutineOption::*;
        #[rustfmt::skip]
        const WORDS: &[&str] = &[
            "immutable", "stable", "volatile", "strict", "returns null on null input", "called on null input",
            "security definer", "external security definer", "security invoker", "external security invoker",
            "parallel", "cost", "rows", "not leakproof",
        ];
        let mut options = Vec::new();
        loop {
            self.refuse_any("a function's option", &["leakproof", "support", "transform", "window"])?;
            let first = self.at;
            let option = match self.eat_any(WORDS) {
                Some("immutable") => Volatility(self::Volatility::Immutable),
                Some("stable") => Volatility(self::Volatility::Stable),
                Some("volatile") => Volatility(self::Volatility::Volatile),
                Some("parallel") => Parallel(self.parallel()?),
                Some("cost") => Cost(self.number()?),
                Some("rows") => Rows(self.number()?),
                Some("not leakproof") => continue,
                Some(words) if words.contains("security") => Definer(words.ends_with("definer")),
                Some(words) => Strict(!words.starts_with("called")),
                None if matches!(self.peek(), "set" | "reset") => {
                    options.push(Set(self.preset()?));
                    continue;
                }
                None if is_new && self.eat("language") => Language(self.word_or_string()?),
                None if is_new && self.eat("as") => {
                    let body = self.string()?;
                    self.refuse(",", "a function in a library")?;
                    Body(body)
                }
                None => return Ok(options),
            };
            self.add_option(&mut options, option, first)?;
        }
    }

    fn parallel(&mut self) -> Result<Parallel> {
        match self.name()?.as_str() {
            "safe" => Ok(Parallel::Safe),
            "restricted" => Ok(Parallel::Restricted),
            "unsafe" => Ok(Parallel::Unsafe),
            _ => Err(self.mistake("unrecognized option: PARALLEL must be SAFE, RESTRICTED or UNSAFE")),
        }
    }

    fn routine_change(&mut self) -> Result<RoutineChange> {
        self.refuse_any("ALTER FUNCTION", &["depends on", "no depends on"])?;
        if self.sees("set schema")
            && !self.is_string(2)
            && !matches!(self.ahead(2).text, "=" | "to" | "from" | ".")
        {
            self.expect("set schema").and_then(|()| self.name()).map(RoutineChange::SetSchema)
        } else if self.eat("rename to") {
            self.name().map(RoutineChange::Rename)
        } else if self.eat("owner to") {
            self.owner().map(RoutineChange::SetOwner)
        } else {
            let (first, options) = (self.at, self.routine_options(false)?);
            if self.at == first {
                return Err(self.unexpected());
            }
            self.eat("restrict");
            Ok(RoutineChange::Options(options))
        }
    }

    /// What follows `DO`.
    pub(super) fn anonymous_block(&mut self) -> Result<Command> {
        let mut options = Vec::new();
        while options.is_empty() || self.sees("language") || self.is_string(0) {
            let first = self.at;
            let option = match self.after("language", Self::word_or_string)? {
                Some(language) => RoutineOption::Language(language),
                None => RoutineOption::Body(self.string()?),
            };
            self.add_option(&mut options, option, first)?;
        }
        match &options[..] {
            [RoutineOption::Body(body)] => Ok(Command::Do(body.clone())),
            [RoutineOption::Body(body), RoutineOption::Language(language)]
            | [RoutineOption::Language(language), RoutineOption::Body(body)]
                if language == "plpgsql" =>
            {
                Ok(Command::Do(body.clone()))
            }
            _ => unsupported("DO without a body in PL/pgSQL"),
        }
    }

    /// What follows `CALL`.
    pub(super) fn call_of_procedure(&mut self) -> Result<Command> {
        let name = self.name_of_routine()?;
        let mut call = self.call(name)?;
        call.is_of_procedure = true;
        let outputs = vec![Output::Expr { expr: Expr::Call(call), alias: None }];
        Ok(Command::Call(Box::new(Data::Query(Select { outputs, ..Select::default() }.into()))))
    }
}
