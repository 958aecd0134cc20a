//! SCRAM, in which the server too proves that it knows the password.

use lg_tls::certificate::Binding;
use lg_types::{Error, Result, error};
use postgres_protocol::authentication::sasl::{
    ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256,
};
use postgres_protocol::message::backend::{AuthenticationSaslBody, Message};
use postgres_protocol::message::frontend;
use tokio_postgres::config::{ChannelBinding as Wish, Config, SslMode};
use tokio_postgres::fallible_iterator::FallibleIterator;

use crate::{Client, broken, server_error};

fn unproved(cause: &str) -> Error {
    error!(INVALID_AUTHORIZATION, "the server has not proved itself: {cause}")
}

impl Client {
    pub(crate) async fn log_in(
        &mut self,
        config: &Config,
        certificate: Option<&[u8]>,
        needs_proof: bool,
    ) -> Result<()> {
        let settings = [
            ("user", config.get_user()),
            ("database", config.get_dbname()),
            ("options", config.get_options()),
            ("application_name", config.get_application_name()),
        ];
        let settings = settings.into_iter().filter_map(|(name, value)| Some((name, value?)));
        frontend::startup_message(settings, &mut self.output).map_err(broken)?;
        let mut step = self.next_step().await?;
        if let Message::AuthenticationSasl(offer) = &step {
            self.scram(config, offer, certificate, needs_proof).await?;
            step = self.next_step().await?;
        } else if needs_proof || config.get_channel_binding() == Wish::Require {
            return Err(unproved("it did not ask for SCRAM"));
        }
        match step {
            Message::AuthenticationOk => self.answer().await.map(drop),
            _ => Err(Error::unsupported("a login method other than SCRAM")),
        }
    }

    async fn scram(
        &mut self,
        config: &Config,
        offer: &AuthenticationSaslBody,
        certificate: Option<&[u8]>,
        needs_proof: bool,
    ) -> Result<()> {
        let wish = config.get_channel_binding();
        // Whoever sits in between could relay a proof that is not bound to the connection.
        let must_bind = wish == Wish::Require
            || needs_proof && wish != Wish::Disable && config.get_ssl_mode() != SslMode::Disable;
        let binds = offer.mechanisms().any(|name| Ok(name == SCRAM_SHA_256_PLUS)).map_err(broken)?;
        let (mechanism, binding) = match certificate.filter(|_| wish != Wish::Disable).map(Binding::of) {
            Some(binding) if binds || must_bind && !binding.is_standard => {
                (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(binding.hash))
            }
            _ if must_bind => {
                return Err(unproved(
                    "it offers no channel binding. Through a proxy that you trust, give channel_binding=disable",
                ));
            }
            // By this, a server learns if its offer was struck out on the way.
            Some(_) => (SCRAM_SHA_256, ChannelBinding::unrequested()),
            None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
        };
        let mut scram = ScramSha256::new(config.get_password().unwrap_or_default(), binding);
        let cut_short = || unproved("it broke off SCRAM");
        frontend::sasl_initial_response(mechanism, scram.message(), &mut self.output).map_err(broken)?;
        let Message::AuthenticationSaslContinue(body) = self.next_step().await? else {
            return Err(cut_short());
        };
        scram.update(body.data()).map_err(broken)?;
        frontend::sasl_response(scram.message(), &mut self.output).map_err(broken)?;
        let Message::AuthenticationSaslFinal(body) = self.next_step().await? else { return Err(cut_short()) };
        scram.finish(body.data()).map_err(|cause| unproved(&cause.to_string()))
    }

    async fn next_step(&mut self) -> Result<Message> {
        self.flush().await?;
        match self.receive().await? {
            Message::ErrorResponse(body) => Err(server_error(&body)),
            step => Ok(step),
        }
    }
}
