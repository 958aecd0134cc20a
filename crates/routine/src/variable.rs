//! The variables of one call, and how a value comes to have a variable's type.

use lg_types::{Error, Result, error};
use lg_value::{Coercion, Collation, Context, Fields, Type, Value};

use crate::code::{Slot, Source};
use crate::run::Call;
use crate::{Request, Shape, Wanted};

/// The most elements that an assignment past an array's end may give it.
const MAX_ELEMENTS: i64 = 1 << 24;

#[derive(Clone)]
pub struct Typed {
    pub ty: Type,
    pub value: Value,
}

#[derive(Clone)]
pub struct Cell {
    pub shape: Shape,
    pub held: Typed,
}

impl Cell {
    pub fn new(shape: Shape, value: Value) -> Cell {
        let ty = shape.ty.clone().unwrap_or_else(|| Type::Record(Fields::named([])));
        Cell { shape, held: Typed { ty, value } }
    }
}

impl Typed {
    pub fn row(columns: &[(String, Type)], values: Vec<Value>) -> Typed {
        Typed { ty: Type::Record(Fields::named(columns.iter().cloned())), value: Value::Array(values) }
    }

    pub fn text(text: impl Into<String>) -> Typed {
        Typed { ty: Type::Text, value: Value::Text(text.into()) }
    }

    pub fn to_text(&self, context: &Context) -> Option<String> {
        (!self.value.is_null()).then(|| self.value.to_text(&self.ty, context))
    }

    /// Its fields if it is a row, and otherwise itself.
    pub fn into_fields(self) -> Vec<Typed> {
        match (&self.ty, self.value) {
            (Type::Record(types), Value::Array(values)) => {
                types.iter().cloned().zip(values).map(|(ty, value)| Typed { ty, value }).collect()
            }
            (Type::Record(_), _) => Vec::new(),
            (_, value) => vec![Typed { ty: self.ty, value }],
        }
    }

    fn position(&self, field: &str) -> Option<(usize, &Fields)> {
        let Type::Record(fields) = &self.ty else { return None };
        Some((fields.names().position(|own| own == field)?, fields))
    }

    /// As an assignment's cast, or else through text. A row's fields go by position, and those that it lacks are NULL.
    pub fn converted(self, to: &Type, context: &Context) -> Result<Value> {
        match (&self.ty, to) {
            _ if self.value.is_null() || self.ty == *to => Ok(self.value),
            (Type::Record(_), Type::Record(types)) => {
                let mut fields = self.into_fields().into_iter();
                let convert = |ty| fields.next().map_or(Ok(Value::Null), |own| own.converted(ty, context));
                types.iter().map(convert).collect::<Result<_>>().map(Value::Array)
            }
            (from, _) if Coercion::Assignment.allows(from, to) => {
                self.value.cast(from, to, Coercion::Assignment, context)
            }
            _ => Value::from(self.to_text(context)).cast(&Type::Text, to, Coercion::Assignment, context),
        }
    }
}

impl Call<'_> {
    /// `None` for a field that its variable does not have.
    pub(crate) fn read(&self, Source { slot, field }: &Source) -> Option<Typed> {
        let held = &self.cells[*slot].held;
        let Some(field) = field else { return Some(held.clone()) };
        let (position, types) = held.position(field)?;
        let value = held.value.as_array().map(|values| values[position].clone());
        Some(Typed { ty: types[position].clone(), value: value.into() })
    }

    pub(crate) fn no_field(&self, Source { slot, field }: &Source) -> Error {
        let (name, field) = (&self.code.variables[*slot].name, field.as_deref().unwrap_or_default());
        match &self.cells[*slot].held.ty {
            Type::Record(fields) if fields.is_empty() => {
                error!(NOT_IN_PREREQUISITE_STATE, "record \"{name}\" is not assigned yet")
            }
            _ => error!(UNDEFINED_COLUMN, "record \"{name}\" has no field \"{field}\""),
        }
    }

    pub(crate) async fn fitted(&mut self, given: Typed, shape: &Shape) -> Result<Typed> {
        let Some(ty) = shape.ty.clone() else { return given.ty.check_size().map(|()| given) };
        let is_other = given.ty != ty;
        if is_other {
            self.machine.check_current(&ty).and(self.machine.check_current(&given.ty))?;
        }
        let mut value = given.converted(&ty, &self.machine.context())?;
        // A row of the very type has come from the table, and a NULL may be an outer join's.
        if let (Some(relation), Type::Record(fields), Value::Array(values)) =
            (shape.relation, &ty, &mut value)
            && is_other
        {
            for ((name, ty), value) in
                fields.names().zip(fields).zip(values).filter(|(_, own)| !own.is_null())
            {
                let rules = self.machine.field_rules(relation, &name);
                *value = self.under(rules.as_deref(), ty, std::mem::take(value)).await?;
            }
        }
        Ok(Typed { value: self.under(shape.rules.as_deref(), &ty, value).await?, ty })
    }

    async fn under(&mut self, rules: Option<&str>, ty: &Type, value: Value) -> Result<Value> {
        let Some(rules) = rules else { return Ok(value) };
        let (text, types, values) = (&format!("SELECT $1::{rules}"), vec![ty.clone()], vec![value]);
        let request = Request { text, number: None, variables: None, types, values, wanted: Wanted::All };
        Ok(self.machine.run(request).await?.rows.concat().pop().into())
    }

    /// That of a field of the variable in `slot`.
    pub(crate) fn field_shape(&self, slot: Slot, field: &str, ty: &Type) -> Shape {
        let rules = self.cells[slot].shape.relation.and_then(|own| self.machine.field_rules(own, field));
        Shape { rules, collation: self.collation_of(slot, Some(field)), ..ty.clone().into() }
    }

    /// Unless it is the database's.
    pub(crate) fn collation_of(&self, slot: Slot, field: Option<&str>) -> Option<Collation> {
        let Shape { collation, relation, .. } = &self.cells[slot].shape;
        let own = field.map_or(*collation, |field| self.machine.field_collation((*relation)?, field));
        own.filter(|own| *own != Collation::Default)
    }

    pub(crate) async fn assign(&mut self, target: &Source, given: Typed) -> Result<()> {
        if let Some(field) = &target.field {
            let Some((position, types)) = self.cells[target.slot].held.position(field) else {
                return Err(self.no_field(target));
            };
            let (shape, width) = (self.field_shape(target.slot, field, &types[position]), types.len());
            let (value, cell) = (self.fitted(given, &shape).await?.value, &mut self.cells[target.slot]);
            let mut values = items_of(std::mem::take(&mut cell.held.value));
            values.resize(width, Value::Null);
            values[position] = value;
            cell.held.value = Value::Array(values);
            return Ok(());
        }
        let shape = &mut self.cells[target.slot].shape;
        // A parameter's type is its caller's too.
        let relation = shape.relation.filter(|_| target.slot >= self.code.parameters);
        if let Some(ty) = relation.and_then(|own| self.machine.altered_row(own)) {
            shape.ty = Some(ty);
        }
        let (shape, variable) = (shape.clone(), &self.code.variables[target.slot]);
        let held = self.fitted(given, &shape).await?;
        if variable.not_null && held.value.is_null() {
            let name = &variable.name;
            return Err(error!(
                NULL_NOT_ALLOWED,
                "null value cannot be assigned to variable \"{name}\" declared NOT NULL"
            ));
        }
        self.cells[target.slot].held = held;
        Ok(())
    }

    /// One target that holds rows takes all of `row`. Otherwise each takes a field.
    pub(crate) async fn assign_row(&mut self, targets: &[Source], row: Typed) -> Result<()> {
        if let [only @ Source { slot, field: None }] = targets
            && matches!(self.cells[*slot].held.ty, Type::Record(_))
        {
            return self.assign(only, row).await;
        }
        let mut fields = row.into_fields().into_iter();
        if fields.len() != targets.len() {
            let message = "number of source and target fields in assignment does not match";
            self.report_extra("strict_multi_assignment", error!(DATATYPE_MISMATCH, "{message}")).await?;
        }
        for target in targets {
            self.assign(target, fields.next().unwrap_or(Typed { ty: Type::Text, value: Value::Null }))
                .await?;
        }
        Ok(())
    }

    /// `target[index] := given`
    pub(crate) async fn assign_element(&mut self, target: &Source, index: Typed, given: Typed) -> Result<()> {
        let (context, array) =
            (self.machine.context(), self.read(target).ok_or_else(|| self.no_field(target))?);
        let Type::Array(element) = &array.ty else {
            return Err(Error::unsupported(format_args!("assigning to a subscript of {}", array.ty)));
        };
        let value = self.fitted(given, &Type::clone(element).into()).await?.value;
        let mut items = items_of(array.value);
        let place = match index.converted(&Type::Int4, &context)?.as_int() {
            None => return Err(error!(NULL_NOT_ALLOWED, "array subscript in assignment must not be null")),
            Some(MAX_ELEMENTS..) => {
                return Err(error!(LIMIT_EXCEEDED, "an array's subscript must be below {MAX_ELEMENTS}"));
            }
            Some(place) if place == 1 || place > 1 && !items.is_empty() => place as usize,
            Some(_) => return Err(Error::unsupported("an array that does not count from 1")),
        };
        lg_memory::reserve(place.saturating_sub(items.len()) * size_of::<Value>())?;
        items.resize(items.len().max(place), Value::Null);
        items[place - 1] = value;
        self.assign(target, Typed { ty: array.ty, value: Value::Array(items) }).await
    }
}

pub fn items_of(value: Value) -> Vec<Value> {
    if let Value::Array(items) = value { items } else { Vec::new() }
}
