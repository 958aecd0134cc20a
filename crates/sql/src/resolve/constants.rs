//! Literals whose value would otherwise depend on the session, the clock or the catalog.

use std::collections::BTreeMap;

use lg_catalog::{Part, no_such_relation, type_sql};
use lg_syntax::ast::{self, Literal, Span, TypeName};
use lg_types::{Error, Result};
use lg_value::{Context, Type, Value, Zone, quote_literal};

use super::{Edits, Origin, Resolver, text};
use crate::syntax::relation_in_text;

/// In PostgreSQL, their first argument is a `regclass`.
pub(super) const TAKE_A_RELATION: [&str; 8] = [
    "nextval",
    "currval",
    "setval",
    "pg_sequence_last_value",
    "pg_table_size",
    "pg_indexes_size",
    "pg_relation_size",
    "pg_total_relation_size",
];

/// A quoted literal.
struct Quoted {
    text: String,
    span: Span,
    place: Place,
}

enum Place {
    Plain,
    Cast(TypeName),
    /// The first argument of this function.
    Argument(String),
}

/// A date or a time, as text.
enum Reading {
    /// Every session reads it alike.
    Fixed(String),
    /// It depends on the session's zone or clock.
    AtEachUse(String),
}

fn quoted_literals(tree: &impl ast::Walk) -> impl Iterator<Item = Quoted> {
    let mut found = BTreeMap::new();
    ast::each_expr(tree, |expr| {
        let (inner, place) = match expr {
            ast::Expr::Cast(operand, ty) => (&**operand, Place::Cast(TypeName::clone(ty))),
            ast::Expr::Call(call)
                if let (Some(name), [first, ..]) = (call.name.builtin(), &call.args[..]) =>
            {
                (&first.value, Place::Argument(name.into()))
            }
            _ => (expr, Place::Plain),
        };
        if let ast::Expr::Literal(Literal::String(text), span) = inner
            && span.end > 0
        {
            found.entry(span.start).or_insert(Quoted { text: text.clone(), span: *span, place });
        }
    });
    found.into_values()
}

fn is_dated(ty: &Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz)
}

impl Resolver<'_> {
    /// `typed` has the start of each literal that was given a type, and the type. With `add_casts`, all of
    /// them get it spelt out.
    pub(super) fn fix_constants(
        self,
        tree: &impl ast::Walk,
        typed: &[(usize, Type)],
        add_casts: bool,
        edits: &mut Edits,
    ) -> Result<()> {
        self.fix_defined_names(tree, edits);
        let mut types: BTreeMap<usize, Vec<Type>> = BTreeMap::new();
        typed.iter().for_each(|(start, ty)| types.entry(*start).or_default().push(ty.base()));
        for literal in quoted_literals(tree) {
            if self.fix_reference(&literal, edits)? {
                continue;
            }
            // `'a' BETWEEN b AND c` reads its literal twice.
            let mut types = types.remove(&literal.span.start).unwrap_or_default();
            types.dedup();
            let value = match &types[..] {
                [ty] if let Some(of) = ty.enumeration() => {
                    let add_cast = add_casts && !matches!(literal.place, Place::Cast(_));
                    edits.replace(literal.span, super::defined::label(&literal.text, ty, of, add_cast)?);
                    continue;
                }
                [ty] if is_dated(ty) => match self.reading(&literal.text, ty)? {
                    Reading::Fixed(value) => value,
                    Reading::AtEachUse(value) => {
                        read_at_each_use(&literal, &value, ty, edits);
                        continue;
                    }
                },
                [_] if add_casts && !matches!(literal.place, Place::Cast(_)) => literal.text.clone(),
                several if several.iter().any(is_dated) => match self.shared_value(&literal.text, several) {
                    Some(value) => value,
                    None if self.is_stored() => continue,
                    None => {
                        let feature = format!("a definition that reads '{}' as two types", literal.text);
                        return Err(Error::unsupported(feature).with_detail("Cast it to one."));
                    }
                },
                _ => continue,
            };
            let cast = match (&literal.place, &types[..]) {
                (Place::Cast(_), _) | (_, [Type::Reference]) => String::new(),
                (Place::Argument(function), _) if function == "extract" => continue,
                (_, [ty]) if add_casts => format!("::{}", type_sql(ty)),
                _ => String::new(),
            };
            edits.replace(literal.span, [text(quote_literal(&value) + &cast)]);
        }
        Ok(())
    }

    /// Format 1 read a literal anew at each use, and does not say when or in which zone it was written. So
    /// it goes on doing that. Later formats hold only fixed ones.
    fn reading(self, written: &str, ty: &Type) -> Result<Reading> {
        const DAY_AND_A_HALF: i64 = 36 * 3_600_000_000;
        let plain = Context::default();
        let read = |context: Context| Value::parse(written, ty, &context);
        let value = read(if let Origin::Statement(context) = self.origin { context } else { plain })?;
        let varies = |context| self.is_stored() && read(context).ok().as_ref() != Some(&value);
        Ok(if varies(Context { now: DAY_AND_A_HALF, ..plain }) {
            Reading::AtEachUse(written.into())
        } else if varies(Context { zone: Zone::Fixed(3600), ..plain }) {
            // The order of a date's fields was not the session's, so the usual spelling takes its place.
            let local =
                if ty.element().is_some() { None } else { Some(value.to_text(&Type::Timestamp, &plain)) };
            Reading::AtEachUse(local.unwrap_or_else(|| written.into()))
        } else {
            Reading::Fixed(value.to_text(ty, &plain))
        })
    }

    /// One text that every session reads, as each of these types, as this one reads `written`.
    fn shared_value(self, written: &str, types: &[Type]) -> Option<String> {
        let Origin::Statement(context) = self.origin else { return None };
        let full =
            Value::parse(written, &Type::TimestampTz, &context).ok()?.to_text(&Type::TimestampTz, &context);
        let agrees = |ty| {
            Value::parse(written, ty, &context).ok() == Value::parse(&full, ty, &Context::default()).ok()
        };
        types.iter().all(agrees).then_some(full)
    }

    /// Whether the literal names a relation of the user's, which it will then follow.
    fn fix_reference(self, literal: &Quoted, edits: &mut Edits) -> Result<bool> {
        let cast = match &literal.place {
            Place::Cast(ty) if ty.name.builtin() == Some("regclass") && !ty.array => "",
            Place::Argument(function) if TAKE_A_RELATION.contains(&function.as_str()) => "::regclass",
            Place::Cast(ty) if ty.name.builtin() == Some("regrole") && !self.is_stored() => {
                return Err(Error::unsupported("a constant of type regrole in a definition"));
            }
            _ => return Ok(false),
        };
        let relation = match literal.text.parse() {
            Ok(oid) => self.catalog.relation_numbered(oid),
            // The catalog's table hides a user's, as it did not in 0.1.0 and 0.2.0.
            Err(_)
                if cast.is_empty()
                    && !matches!(self.origin, Origin::Older)
                    && lg_reflect::is_system_relation(&literal.text) =>
            {
                None
            }
            Err(_) => relation_in_text(self.catalog, &self.catalog.search, &literal.text).ok(),
        };
        match relation.map(|own| own.oid) {
            Some(oid) => edits.replace(literal.span, [Part::Name(oid), text(cast)]),
            None if self.is_stored() || lg_reflect::is_system_relation(&literal.text) => {
                return Ok(false);
            }
            None => return Err(no_such_relation(&literal.text)),
        }
        Ok(true)
    }
}

fn read_at_each_use(literal: &Quoted, value: &str, ty: &Type, edits: &mut Edits) {
    let start = match &literal.place {
        // `date 'today'`
        Place::Cast(ty) if ty.name.span.end > 0 => literal.span.start.min(ty.name.span.start),
        _ => literal.span.start,
    };
    let spelt = format!("{}::text::{}", quote_literal(value), type_sql(ty));
    edits.replace(Span { start, ..literal.span }, [text(spelt)]);
}
