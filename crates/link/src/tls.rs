//! TLS 1.3 with raw public keys (RFC 7250). A peer proves its key; a client proves none.
//!
//! Any key passes the handshake, since a seat's new holder has yet to show the handover that seated
//! it. So whoever dials must compare [`remote_key`] with the seat's before it believes or says
//! anything but handovers, which prove themselves.

use crate::wire;
use harbourline_types::{NetworkId, PublicKey, SecretKey, Signature};
use rustls::client::ResolvesClientCert;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, SignatureAlgorithm, SignatureScheme,
};
use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

/// The DER that precedes an Ed25519 key in a `SubjectPublicKeyInfo` (RFC 8410).
const KEY_INFO: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Every cipher suite of the one TLS provider, for HTTPS to servers that we do not choose.
pub fn web_provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![
        aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // If P-384 is offered at all, rustls prefers it, and it costs six times as much.
    let kx_groups = vec![aws_lc_rs::kx_group::X25519];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..Arc::unwrap_or_clone(web_provider()) })
});

/// The name to give rustls when dialling. It is neither sent nor checked.
pub fn server_name() -> ServerName<'static> {
    ServerName::IpAddress(Ipv4Addr::UNSPECIFIED.into())
}

/// For a client that dials a broker.
pub fn client_config(network: &NetworkId) -> Arc<ClientConfig> {
    dialler(network, None)
}

/// For the holder of `own` that dials another peer.
pub fn peer_config(network: &NetworkId, own: &SecretKey) -> Arc<ClientConfig> {
    dialler(network, Some(own))
}

/// For a peer's port. Any dialler is let in; [`remote_key`] says which key it proved, if any.
pub fn server_config(network: &NetworkId, own: &SecretKey) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(Arc::new(AnyKey))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity(own))));
    config.alpn_protocols = wire::names(network, true);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

/// The key that the other side proved in a finished handshake.
pub fn remote_key(connection: &CommonState) -> Option<PublicKey> {
    parse(connection.peer_certificates()?.first()?).ok()
}

fn dialler(network: &NetworkId, own: Option<&SecretKey>) -> Arc<ClientConfig> {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyKey))
        .with_client_cert_resolver(Arc::new(OwnKey(own.map(identity))));
    config.alpn_protocols = wire::names(network, own.is_some());
    config.resumption = rustls::client::Resumption::disabled();
    Arc::new(config)
}

fn identity(key: &SecretKey) -> Arc<CertifiedKey> {
    let info = [KEY_INFO, &key.public().0].concat();
    Arc::new(CertifiedKey::new(vec![info.into()], Arc::new(Signs(key.clone()))))
}

fn parse(info: &CertificateDer) -> Result<PublicKey, Error> {
    let key = info.strip_prefix(KEY_INFO).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// What TLS 1.3 signs starts with 64 spaces, so it can never pass for one of our own messages.
#[derive(Clone, Debug)]
struct Signs(SecretKey);

impl SigningKey for Signs {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme()).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for Signs {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).0.to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

#[derive(Debug)]
struct OwnKey(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for OwnKey {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}

/// The methods that the client's and the server's verifier traits have in common.
macro_rules! verifies_ed25519 {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            info: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = parse(info)?;
            let valid = signed.scheme == SignatureScheme::ED25519
                && signed.signature().try_into().is_ok_and(|s| key.verify(message, &Signature(s)));
            valid
                .then(HandshakeSignatureValid::assertion)
                .ok_or(CertificateError::BadSignature.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct AnyKey;

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        info: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse(info).map(|_| ServerCertVerified::assertion())
    }

    verifies_ed25519!();
}

impl ClientCertVerifier for AnyKey {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        info: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse(info).map(|_| ClientCertVerified::assertion())
    }

    verifies_ed25519!();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Agreement;
    use harbourline_types::Digest;
    use rustls::{ClientConnection, Connection, ServerConnection};

    const NETWORK: NetworkId = Digest([1; 32]);

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    fn carry(from: &mut Connection, to: &mut Connection) -> Result<(), Error> {
        let mut wire = Vec::new();
        from.write_tls(&mut wire).unwrap();
        if !wire.is_empty() {
            to.read_tls(&mut wire.as_slice()).unwrap();
        }
        to.process_new_packets().map(drop)
    }

    /// Dials the holder of key 1, and returns the key that it saw and what it agreed to.
    fn handshake(config: Arc<ClientConfig>) -> Result<(Option<PublicKey>, Agreement), Error> {
        let mut client = ClientConnection::new(config, server_name())?.into();
        let mut server = ServerConnection::new(server_config(&NETWORK, &key(1)))?.into();
        for _ in 0..2 {
            carry(&mut client, &mut server)?;
            carry(&mut server, &mut client)?;
        }
        assert!(!server.is_handshaking() && remote_key(&client) == Some(key(1).public()));
        Ok((remote_key(&server), Agreement::of(&server)))
    }

    #[test]
    fn a_peer_proves_its_key_and_a_client_none() {
        assert_eq!(
            handshake(peer_config(&NETWORK, &key(2))),
            Ok((Some(key(2).public()), Agreement::Wire))
        );
        assert_eq!(handshake(client_config(&NETWORK)), Ok((None, Agreement::Wire)));
    }

    #[test]
    fn a_caller_that_shares_no_version_or_network_is_let_in_only_to_be_told() {
        let offering = |names: &[&str]| {
            let mut config = (*client_config(&NETWORK)).clone();
            config.alpn_protocols = names.iter().map(|name| name.as_bytes().to_vec()).collect();
            handshake(Arc::new(config)).map(|(_, agreement)| agreement)
        };
        let [released, future] = [4, 99].map(|version| format!("harbourline/{version}/{NETWORK}"));
        assert_eq!(offering(&[&released, "harbourline/notice"]), Ok(Agreement::Notice));
        assert_eq!(offering(&[&future, "harbourline/notice"]), Ok(Agreement::Notice));
        assert_eq!(handshake(client_config(&Digest([2; 32]))), Ok((None, Agreement::Notice)));
    }

    #[test]
    fn showing_a_key_without_its_secret_fails_the_handshake() {
        let stolen = CertifiedKey::new(identity(&key(2)).cert.clone(), Arc::new(Signs(key(3))));
        let mut config = (*client_config(&NETWORK)).clone();
        config.client_auth_cert_resolver = Arc::new(OwnKey(Some(Arc::new(stolen))));
        assert_eq!(handshake(Arc::new(config)), Err(CertificateError::BadSignature.into()));
    }
}
