//! A cursor over one statement's tokens.

use lg_types::{Error, Result, error};
use lg_value::Type;
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace};

use super::{Data, relation_name};

/// The lexer has bounded the depth already. At a limit of its own, the parser would not fail but backtrack,
/// and might read a keyword as a name.
const NO_LIMIT: usize = usize::MAX;

pub struct Words<'a> {
    text: &'a str,
    parser: Parser<'static>,
    overriding_identity: bool,
    /// See [`set_aside_identity_options`].
    identities: Vec<Vec<TokenWithSpan>>,
}

fn syntax_error(error: impl Into<ParserError>) -> Error {
    match error.into() {
        ParserError::RecursionLimitExceeded => {
            error!(STATEMENT_TOO_COMPLEX, "a statement is nested too deeply")
        }
        ParserError::TokenizerError(cause) | ParserError::ParserError(cause) => {
            error!(SYNTAX_ERROR, "syntax error: {cause}")
        }
    }
}

fn is_word(token: &Token, word: &str) -> bool {
    matches!(token, Token::Word(own) if own.quote_style.is_none() && own.value.eq_ignore_ascii_case(word))
}

/// Blanks the words of `phrase` after its first `keep`, wherever it occurs, and says whether it did.
fn blank(tokens: &mut [TokenWithSpan], phrase: &[&str], keep: usize) -> bool {
    let mut found = false;
    for start in 0..tokens.len() {
        if is_word(&tokens[start].token, phrase[0]) {
            let rest =
                tokens[start..].iter_mut().filter(|token| !matches!(token.token, Token::Whitespace(_)));
            let words: Vec<_> =
                rest.zip(phrase).take_while(|(token, word)| is_word(&token.token, word)).collect();
            if words.len() == phrase.len() {
                found = true;
                for (token, _) in words.into_iter().skip(keep) {
                    token.token = Token::Whitespace(Whitespace::Space);
                }
            }
        }
    }
    found
}

/// Strings on consecutive lines are one. The parser would take the second for an alias.
fn join_strings(tokens: &mut [TokenWithSpan]) {
    let mut open: Option<&mut TokenWithSpan> = None;
    for token in tokens.iter_mut().filter(|token| !matches!(token.token, Token::Whitespace(_))) {
        if let Some(first) = open.as_mut().filter(|first| first.span.end.line < token.span.start.line)
            && let (Token::SingleQuotedString(text), Token::SingleQuotedString(more)) =
                (&mut first.token, &token.token)
        {
            text.push_str(more);
            (first.span.end, token.token) = (token.span.end, Token::Whitespace(Whitespace::Space));
        } else {
            open = Some(token);
        }
    }
}

/// The parser takes an identity's options only in one order, and not all that `pg_dump` writes. So each list
/// is set aside, and `(START WITH n)` in its place says that it was the nth.
fn set_aside_identity_options(tokens: &mut Vec<TokenWithSpan>) -> Vec<Vec<TokenWithSpan>> {
    let mut lists = Vec::new();
    if tokens.first().is_some_and(|verb| is_word(&verb.token, "create") || is_word(&verb.token, "alter")) {
        if tokens.iter().any(|token| is_word(&token.token, "identity")) {
            tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
        }
        let starts = |[first, second, open]: &[TokenWithSpan; 3]| {
            is_word(&first.token, "as") && is_word(&second.token, "identity") && open.token == Token::LParen
        };
        let mut at = 0;
        while let Some(start) = tokens[at..].array_windows().position(starts)
            && let Some(length) =
                tokens[at + start + 3..].iter().position(|token| token.token == Token::RParen)
        {
            at += start + 3;
            let mark = [
                Token::make_keyword("START"),
                Token::make_keyword("WITH"),
                Token::Number(lists.len().to_string(), false),
            ];
            lists.push(tokens.splice(at..at + length, mark.map(TokenWithSpan::wrap)).collect());
        }
    }
    lists
}

/// The parser lacks `ALTER TABLE .. RESET (a, b)`, which is `SET (a = DEFAULT, b = DEFAULT)`.
fn reset_as_set(tokens: &mut Vec<TokenWithSpan>) {
    let mut words = tokens.iter().filter(|token| !matches!(token.token, Token::Whitespace(_)));
    if !["alter", "table"].iter().all(|word| words.next().is_some_and(|token| is_word(&token.token, word))) {
        return;
    }
    let mut in_list = false;
    for token in
        std::mem::take(tokens).into_iter().filter(|token| !matches!(token.token, Token::Whitespace(_)))
    {
        match (&token.token, tokens.last_mut()) {
            (Token::LParen, Some(last)) if is_word(&last.token, "reset") => {
                (last.token, in_list) = (Token::make_keyword("SET"), true);
            }
            (Token::Comma | Token::RParen, _) if in_list => {
                tokens.extend([Token::Eq, Token::make_keyword("DEFAULT")].map(TokenWithSpan::wrap));
                in_list = token.token == Token::Comma;
            }
            _ => {}
        }
        tokens.push(token);
    }
}

/// Blanks the brackets of a function without arguments that returns the rows of the view with its name.
fn read_as_view(tokens: &mut [TokenWithSpan], name: &str) {
    for at in 2..tokens.len() {
        if let [function, open, close] = &mut tokens[at - 2..=at]
            && (&open.token, &close.token) == (&Token::LParen, &Token::RParen)
            && is_word(&function.token, name)
        {
            (open.token, close.token) =
                (Token::Whitespace(Whitespace::Space), Token::Whitespace(Whitespace::Space));
        }
    }
}

fn parser(tokens: Vec<TokenWithSpan>) -> Parser<'static> {
    Parser::new(&PostgreSqlDialect {}).with_recursion_limit(NO_LIMIT).with_tokens_with_locations(tokens)
}

impl<'a> Words<'a> {
    pub fn new(text: &'a str) -> Result<Words<'a>> {
        let dialect = &PostgreSqlDialect {};
        let mut tokens = Tokenizer::new(dialect, text).tokenize_with_location().map_err(syntax_error)?;
        // Leases have two modes, so the weaker row locks take the next stronger one.
        blank(&mut tokens, &["for", "no", "key"], 1);
        blank(&mut tokens, &["for", "key"], 1);
        // No table has children.
        blank(&mut tokens, &["from", "only"], 1);
        blank(&mut tokens, &["update", "only"], 1);
        join_strings(&mut tokens);
        reset_as_set(&mut tokens);
        read_as_view(&mut tokens, "pg_available_extensions");
        let overriding_identity = blank(&mut tokens, &["overriding", "system", "value"], 0);
        let identities = set_aside_identity_options(&mut tokens);
        Ok(Words { text, parser: parser(tokens), overriding_identity, identities })
    }

    /// The option lists that were set aside.
    pub fn identities(&mut self) -> impl Iterator<Item = Words<'a>> {
        self.identities.drain(..).map(|tokens| Words {
            text: "",
            parser: parser(tokens),
            overriding_identity: false,
            identities: Vec::new(),
        })
    }

    /// Whether these space-separated keywords come next.
    pub fn sees(&self, phrase: &str) -> bool {
        phrase
            .split(' ')
            .enumerate()
            .all(|(ahead, word)| is_word(&self.parser.peek_nth_token_ref(ahead).token, word))
    }

    pub fn eat(&mut self, phrase: &str) -> bool {
        let found = self.sees(phrase);
        if found {
            phrase.split(' ').for_each(|_| self.parser.advance_token());
        }
        found
    }

    /// Takes the first of `phrases` that comes next.
    pub fn eat_any(&mut self, phrases: &[&'static str]) -> Option<&'static str> {
        phrases.iter().copied().find(|phrase| self.eat(phrase))
    }

    pub fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.eat(phrase) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn peek(&self) -> &Token {
        &self.parser.peek_token_ref().token
    }

    pub fn eat_symbol(&mut self, symbol: Token) -> bool {
        self.parser.consume_token(&symbol)
    }

    pub fn expect_symbol(&mut self, symbol: Token) -> Result<()> {
        if self.eat_symbol(symbol) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn at_end(&self) -> bool {
        *self.peek() == Token::EOF
    }

    pub fn end(&self) -> Result<()> {
        if self.at_end() { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn unexpected(&self) -> Error {
        match self.peek() {
            Token::EOF => error!(SYNTAX_ERROR, "syntax error at end of input"),
            token => error!(SYNTAX_ERROR, "syntax error at or near \"{token}\""),
        }
    }

    /// Refuses what comes next by name, as a part of `statement`.
    pub fn unsupported(&self, statement: &str) -> Error {
        match self.peek() {
            Token::Word(word) => {
                Error::unsupported(format_args!("{statement} {}", word.value.to_uppercase()))
            }
            _ => self.unexpected(),
        }
    }

    pub fn name(&mut self) -> Result<String> {
        let Token::Word(word) = self.peek() else { return Err(self.unexpected()) };
        let name = lg_bind::identifier(&word.to_ident(sqlparser::tokenizer::Span::empty()));
        self.parser.advance_token();
        Ok(name)
    }

    /// A name, or `None` for `ALL`.
    pub fn name_or_all(&mut self) -> Result<Option<String>> {
        if self.eat("all") { Ok(None) } else { self.name().map(Some) }
    }

    pub fn object_name(&mut self) -> Result<ast::ObjectName> {
        self.parser.parse_object_name(false).map_err(syntax_error)
    }

    pub fn relation(&mut self) -> Result<String> {
        relation_name(&self.object_name()?)
    }

    pub fn string(&mut self) -> Result<String> {
        match self.parser.parse_value().map_err(syntax_error)?.into_string() {
            Some(text) => Ok(text),
            None => Err(error!(SYNTAX_ERROR, "syntax error: expected a quoted string")),
        }
    }

    /// A word, string or number, as settings and options take them.
    pub fn value(&mut self) -> Result<String> {
        let sign = if self.eat_symbol(Token::Minus) { "-" } else { "" };
        match self.peek() {
            Token::Number(digits, _) => {
                let number = format!("{sign}{digits}");
                self.parser.advance_token();
                Ok(number)
            }
            _ if sign == "-" => Err(self.unexpected()),
            Token::Word(_) => self.name(),
            _ => self.string(),
        }
    }

    pub fn integer(&mut self) -> Result<i64> {
        let value = self.value()?;
        value.parse().map_err(|_| error!(SYNTAX_ERROR, "syntax error: \"{value}\" is not an integer"))
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat_symbol(Token::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// A list in brackets, or an empty one if no bracket comes next.
    pub fn bracketed<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if !self.eat_symbol(Token::LParen) {
            return Ok(Vec::new());
        }
        let items = self.list(item)?;
        self.expect_symbol(Token::RParen).map(|()| items)
    }

    pub fn data_type(&mut self) -> Result<Type> {
        lg_bind::data_type(&self.parser.parse_data_type().map_err(syntax_error)?)
    }

    pub fn expression(&mut self) -> Result<ast::Expr> {
        self.parser.parse_expr().map_err(syntax_error)
    }

    pub fn statement(&mut self) -> Result<ast::Statement> {
        self.parser.parse_statement().map_err(syntax_error)
    }

    pub fn sees_data(&self) -> bool {
        *self.peek() == Token::LParen
            || ["select", "update", "insert", "delete", "with", "values"].iter().any(|verb| self.sees(verb))
    }

    pub fn data(&mut self) -> Result<Box<Data>> {
        if !self.sees_data() {
            return Err(self.unexpected());
        }
        Ok(Box::new(Data { statement: self.statement()?, overriding_identity: self.overriding_identity }))
    }

    /// The text from the next token on.
    pub fn rest(&self) -> &'a str {
        let start = self.parser.peek_token_ref().span.start;
        let lines = self.text.split_inclusive('\n').take(start.line.saturating_sub(1) as usize);
        let line = &self.text[lines.map(str::len).sum()..];
        line.char_indices().nth(start.column.saturating_sub(1) as usize).map_or("", |(at, _)| &line[at..])
    }
}
