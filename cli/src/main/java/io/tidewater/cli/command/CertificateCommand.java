package io.tidewater.cli.command;

import io.tidewater.base.ClusterTls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "certificate",
        description = "Prints the certificate that clients should trust when the cluster uses TLS. It is no secret.",
        footer = {"%nExample:", "  tidewater certificate --config cluster.conf > ca.pem"})
public final class CertificateCommand implements Runnable {
    @Mixin
    ConfigOption cluster = new ConfigOption();

    @Override
    public void run() {
        System.out.print(ClusterTls.forClient(cluster.read()).authorityPem());
    }
}
