#!/usr/bin/env bash
# Certificates, as OpenSSL and curl judge them.
# Usage: certificates.sh CHECKOUT chains|issued|expiry|keys. Takes root.
source "$(dirname "$0")/isolated.bash"
seeds=127.0.0.1:7401 year=31536000

# NAME COMMON-NAME ISSUER SECONDS-LEFT ca|client|HOSTS: makes NAME.crt, and NAME.key if there is none.
certificate() {
  local name=$1 issuer=$3 signer=(-cert "$3.crt")
  [[ -f $name.key ]] || openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out "$name.key"
  [[ $issuer == "$name" ]] && signer=(-selfsign)
  : >index
  printf '%s\n' '[ca]' default_ca=d '[d]' database=index new_certs_dir=. serial=serial default_md=sha256 policy=p \
    unique_subject=no '[p]' commonName=supplied >ca.cnf
  case $5 in
    ca) printf 'basicConstraints=critical,CA:true\nkeyUsage=critical,keyCertSign\n' ;;
    client) printf 'extendedKeyUsage=clientAuth\n' ;;
    *) printf 'extendedKeyUsage=%s\nsubjectAltName=%s\n' "${usage:-clientAuth,serverAuth}" "$5" ;;
  esac >extensions
  openssl req -new -key "$name.key" -subj "/CN=$2" -out request &&
    openssl ca -batch -notext -rand_serial -config ca.cnf "${signer[@]}" -keyfile "$issuer.key" -in request \
      -extfile extensions -out "$name.crt" -startdate "$(date -ud '-30 days' +%y%m%d%H%M%SZ)" \
      -enddate "$(date -ud "$4 seconds" +%y%m%d%H%M%SZ)" 2>openssl.log || give_up "no certificate for $name"
}
# NAME TRUSTED [CHAIN...]: fills the folder NAME.
credentials() { mkdir -p "$1" && cp "$1.key" "$1/tls.key" && cp "$2" "$1/ca.crt" && cat "$1.crt" "${@:3}" >"$1/tls.crt"; }
serve() { # FOLDER
  rm -rf 1 1.log
  "$braid" server --id 1 --format 1 --listen $seeds --data 1 --credentials "$1" --access rules >1.log 2>&1 &
  pid[1]=$!
  within 120 grep -qE 'is ready|^braid:' 1.log || give_up "the node neither started nor stopped"
}
works() { # WHAT
  openssl verify -CAfile node/ca.crt -untrusted node/tls.crt node.crt >/dev/null || give_up "a bad chain: $1"
  serve node
  ! grep -q '^braid:' 1.log && ask topic list --credentials admin --timeout 60s >/dev/null || broken "it refuses $1"
  stop 1 KILL
}
refused() { # WHAT PATTERN
  serve node
  grep -iE "^braid: .*($2)" 1.log || broken "it does not say that $1"
  wait "${pid[1]}"
  (($? == 2)) || broken "it does not end with 2 when $1"
}
health() { ask cluster health --credentials admin >health; }
metric() { curl -ks --noproxy '*' --cert admin/tls.crt --key admin/tls.key https://127.0.0.1:8401/metrics | grep -q "^braid_certificate_$1"; }

echo 'allow admin administer *' >rules
certificate root Root root $year ca
certificate issuing Issuing root $year ca
certificate node braid-node-1 issuing $year IP:127.0.0.1
certificate admin admin issuing $year client
credentials admin root.crt issuing.crt

chains() {
  certificate former Former former $year ca
  cp root.key cross.key && certificate cross Root former -86400 ca       # Root, as its predecessor once signed it.
  cp issuing.key lapsed.key && certificate lapsed Issuing root -86400 ca # Issuing, before it was renewed.
  cat former.crt root.crt >bundle.crt
  credentials node bundle.crt issuing.crt && works "an intermediate, and two trusted roots"
  credentials node root.crt issuing.crt root.crt && works "a chain that ends with its root"
  credentials admin root.crt issuing.crt cross.crt
  credentials node root.crt issuing.crt cross.crt && works "an expired cross-signature that nobody needs"
  credentials node root.crt lapsed.crt && refused "its intermediate has expired" 'valid'
  credentials node root.crt && refused "its intermediate is missing" 'path'
  credentials node root.crt issuing.crt && cp admin.key node/tls.key && refused "its key is another's" 'not the key'
  certificate node braid-node-1 issuing $year IP:127.0.0.2
  credentials node root.crt issuing.crt && refused "it is for another host" '127.0.0.1'
  usage=serverAuth certificate node braid-node-1 issuing $year IP:127.0.0.1
  credentials node root.crt issuing.crt && refused "it cannot dial its peers" 'client auth'
}

# In PKCS #1 and SEC 1, as cert-manager writes them unless told otherwise; and as an editor on Windows saves them.
keys() {
  for kind in 'RSA -quiet' 'EC -pkeyopt ec_paramgen_curve:P-384'; do
    read -ra words <<<"$kind"
    openssl genpkey -algorithm "${words[@]}" | openssl pkey -traditional -out node.key
    certificate node braid-node-1 issuing $year IP:127.0.0.1 && credentials node root.crt issuing.crt
    { printf '\xef\xbb\xbf' && sed 's/$/\r/' root.crt; } >node/ca.crt
    works "a key of $kind"
  done
}

issued() {
  for folder in old new; do "$braid" credentials --dir $folder --node 1=127.0.0.1 >/dev/null || give_up "no credentials"; done
  "$braid" credentials --dir new --renew >/dev/null || broken "it renews nothing"
  openssl verify -x509_strict -CAfile new/ca.crt new/{node-1,admin}/tls.crt || broken "strict verification fails"
  serve new/node-1 && within 120 grep -q console 1.log
  cat {old,new}/ca.crt >first.crt && cat {new,old}/ca.crt >second.crt
  for both in first.crt second.crt; do
    within 60 curl -fsS --noproxy '*' --cacert $both https://127.0.0.1:8401/health || broken "curl cannot trust an old and a new authority"
  done
  cp old/ca.key spent.key && certificate spent 'Braid development authority' spent -60 ca && cp spent.crt old/ca.crt
  "$braid" credentials --dir old --client late 2>&1 | grep expired && [[ ! -e old/late ]] || broken "an expired authority issues"
}

expiry() {
  lasting() { certificate node braid-node-1 issuing "$1" IP:127.0.0.1 && credentials node root.crt issuing.crt; }
  lasting 7200 && serve node
  warned() { health && grep -q 'CN=braid-node-1, which expires' health && metric 'renewal_due 1' && grep -q 'WARN.*expires' 1.log; }
  within 120 warned || broken "nothing warns of the end"
  cp admin.key node/tls.key
  complains() { ! health && grep -q 'not the key' health && metric 'refused 1'; }
  within 120 complains || broken "it does not go on serving, or does not say that its files are unusable"
  # A busy machine may take longer than a short life to read the certificate.
  for life in 5 20 80; do
    lasting $life && within $((life + 3)) grep -q 'WARN.*which expired' 1.log && break
  done
  within 60 metric 'remaining_seconds -' && within 60 grep -q 'WARN.*which expired' 1.log || broken "nothing tells of the end"
  lasting $year
  renewed() { health && ! grep -q certificate health && metric 'renewal_due 0'; }
  within 120 renewed || broken "a new certificate does not bring it back"
}

"$case"
say "the promise held"
