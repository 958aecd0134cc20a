//! Names of types.

use lg_types::{Result, error};

use super::{Parser, unsupported};
use crate::ast::{Expr, IntervalField, Literal, Name, TypeName};

const FIELDS: [(&str, IntervalField); 6] = [
    ("year", IntervalField::Year),
    ("month", IntervalField::Month),
    ("day", IntervalField::Day),
    ("hour", IntervalField::Hour),
    ("minute", IntervalField::Minute),
    ("second", IntervalField::Second),
];

/// The catalog's name for one of SQL's own, as far as its first word tells.
fn standard_name(word: &str) -> Option<&str> {
    Some(match word {
        "smallint" => "int2",
        "int" | "integer" => "int4",
        "bigint" => "int8",
        "real" => "float4",
        "float" | "double" => "float8",
        "numeric" | "decimal" | "dec" => "numeric",
        "boolean" => "bool",
        "char" | "character" | "nchar" | "national" => "bpchar",
        "varchar" | "bit" | "time" | "timestamp" | "interval" | "json" => word,
        _ => return None,
    })
}

impl Parser<'_> {
    pub fn type_name(&mut self) -> Result<TypeName> {
        self.refuse_any("", &["setof"])?;
        let mut ty = self.element_type()?;
        if self.eat("array") {
            ty.array = true;
            self.after("[", |parser| parser.integer().and_then(|_| parser.expect("]")))?;
            return Ok(ty);
        }
        while self.eat("[") {
            ty.array = true;
            if !self.eat("]") {
                self.integer().and_then(|_| self.expect("]"))?;
            }
        }
        Ok(ty)
    }

    pub(super) fn element_type(&mut self) -> Result<TypeName> {
        if !self.sees_standard_type() {
            let name = self.dotted(Self::function_name)?;
            return Ok(TypeName { name, modifiers: self.modifiers()?, fields: None, array: false });
        }
        let mut ty = self.standard_type()?;
        match (ty.name.name.as_str(), ty.modifiers.is_empty()) {
            ("interval", true) => self.interval_fields(&mut ty)?,
            ("bpchar" | "bit", true) => ty.modifiers.push(1),
            _ => {}
        }
        Ok(ty)
    }

    fn sees_standard_type(&self) -> bool {
        standard_name(self.peek()).is_some() && (self.peek() != "double" || self.sees("double precision"))
    }

    /// One of SQL's own types comes next, and is not the name of a column.
    pub(super) fn sees_type_of_literal(&self) -> bool {
        self.sees_standard_type()
            && match (self.peek(), self.ahead(1).text) {
                ("json", "(") => false,
                (_, "(" | "precision" | "varying") | ("national", "char" | "character") => true,
                (_, "with" | "without") => self.ahead(2).text == "time",
                _ => self.is_string(1),
            }
    }

    pub(super) fn standard_literal(&mut self) -> Result<Expr> {
        let (mut ty, text) = (self.standard_type()?, self.string_literal()?);
        if ty.name.name == "interval" && ty.modifiers.is_empty() {
            self.interval_fields(&mut ty)?;
        }
        Ok(Expr::Cast(Box::new(text), Box::new(ty)))
    }

    fn standard_type(&mut self) -> Result<TypeName> {
        let (first, word) = (self.at, self.peek());
        let mut name = standard_name(word).ok_or_else(|| self.unexpected())?;
        self.take();
        match word {
            "double" => self.expect("precision")?,
            "national" => _ = self.expect_any(&["char", "character"])?,
            _ => {}
        }
        if matches!(name, "bpchar" | "bit") && self.eat("varying") {
            name = if name == "bit" { "varbit" } else { "varchar" };
        }
        let modifiers = match name {
            "numeric" | "bit" | "varbit" => self.modifiers()?,
            "bpchar" | "varchar" | "time" | "timestamp" | "interval" => Vec::from_iter(self.precision()?),
            _ => Vec::new(),
        };
        if word == "float" {
            name = match self.precision()? {
                Some(1..=24) => "float4",
                Some(25..=53) | None => "float8",
                _ => {
                    return Err(error!(
                        INVALID_PARAMETER_VALUE,
                        "precision for type float must be 1 to 53 bits"
                    ));
                }
            };
        } else if matches!(name, "time" | "timestamp")
            && self.eat_any(&["with time zone", "without time zone"]) == Some("with time zone")
        {
            name = if name == "time" { "timetz" } else { "timestamptz" };
        }
        Ok(TypeName {
            name: Name { span: self.span(first), ..Name::new(name) },
            modifiers,
            fields: None,
            array: false,
        })
    }

    fn precision(&mut self) -> Result<Option<i32>> {
        if self.sees("(") { self.bracketed(Self::integer).map(Some) } else { Ok(None) }
    }

    pub(super) fn modifiers(&mut self) -> Result<Vec<i32>> {
        self.optional_list(|parser| match parser.expr()? {
            Expr::Literal(Literal::Number(digits), _) if let Ok(modifier) = digits.parse() => Ok(modifier),
            _ => unsupported("a type modifier that is not an integer"),
        })
    }

    fn interval_fields(&mut self, ty: &mut TypeName) -> Result<()> {
        let Some(first) = FIELDS.iter().position(|(word, _)| self.eat(word)) else { return Ok(()) };
        // Months are not made of days.
        let later = &FIELDS[first + 1..if first < 2 { 2 } else { FIELDS.len() }];
        let mut last = FIELDS[first].1;
        if !later.is_empty() && self.eat("to") {
            last = later.iter().find(|(word, _)| self.eat(word)).ok_or_else(|| self.unexpected())?.1;
        }
        if last == IntervalField::Second {
            ty.modifiers.extend(self.precision()?);
        }
        ty.fields = Some([FIELDS[first].1, last]);
        Ok(())
    }
}
