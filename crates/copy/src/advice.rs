//! Names the likely cause when a file, as people and spreadsheets save it, does not load.

use lg_types::{Error, SqlState, error};
use lg_value::Type;

use crate::options::Header;
use crate::{Format, Options};

/// What a bad row suggests is wrong with the options or the file.
pub fn for_row(row: &[u8], line: u64, options: &Options) -> Option<String> {
    let Options { format, columns, delimiter, header, .. } = options;
    let splits = |byte: &u8| memchr::memchr_iter(*byte, row).count() + 1 >= columns.len();
    if *format == Format::Binary {
        return None;
    }
    if let Some(other) = b",;\t|".iter().find(|other| splits(other) && !splits(delimiter)) {
        return Some(format!(
            "If {:?} separates the fields, name it with the DELIMITER option.",
            char::from(*other)
        ));
    }
    let text = plain_name(&String::from_utf8_lossy(row));
    if columns.iter().all(|column| text.contains(&plain_name(&column.name)))
        && (columns.len() > 1 || line == 1)
    {
        return match (line, header) {
            (1, Header::Absent) => Some("If the first line names the columns, add the HEADER option.".into()),
            (1, _) => None,
            _ => Some(
                "If this line names the columns, remove what stands above it, and use the HEADER option."
                    .into(),
            ),
        };
    }
    None
}

/// psql before version 18 sends such a line and drops the rest of its file, so not even a last one is harmless.
pub fn marker_in_csv() -> Error {
    error!(BAD_COPY_FORMAT, "a line of only \\. would cut the CSV data short").with_detail(
        "Remove the line, or quote it if it is a value. To end CSV rows inside a script with it, use psql 18 or later.",
    )
}

/// Adds the likely cause to the error of a field that could not be read.
pub fn for_field(error: Error, field: &[u8], ty: &Type, format: Format) -> Error {
    match error.state {
        _ if format == Format::Binary => error,
        _ if field.is_empty() && format == Format::Csv => {
            error.with_detail("If an empty field means NULL even in quotes, add the FORCE_NULL option.")
        }
        SqlState::INVALID_ENCODING => {
            let likely = if field.contains(&0) { "UTF-16" } else { "Windows-1252 or Latin-1" };
            Error {
                message: format!("{}: the data may be {likely}: save it as UTF-8", error.message),
                ..error
            }
        }
        SqlState::INVALID_TEXT if ty.is_number() && field.iter().any(u8::is_ascii_digit) => {
            let marks = if ty.is_integer() { "no decimals" } else { "a point before its decimals" };
            error.with_detail(format!(
                "Write the number with {marks}, no unit, and nothing between its thousands."
            ))
        }
        SqlState::INVALID_TEXT | SqlState::INVALID_DATETIME_FORMAT
            if may_mean_null(field) && error.detail.is_none() =>
        {
            error.with_detail("If this text means NULL, name it with the NULL option.")
        }
        _ => error,
    }
}

/// What people and programs write for a missing value. Any other word is more likely a mistake, which NULL would hide.
fn may_mean_null(field: &[u8]) -> bool {
    let word = plain_name(&String::from_utf8_lossy(field));
    ["", "missing", "n", "na", "nan", "nat", "nil", "none", "null", "undefined", "unknown"]
        .contains(&word.as_str())
}

/// A header's word for a column, without what people and spreadsheets add: capitals, spaces and punctuation.
pub fn plain_name(name: &str) -> String {
    name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}
