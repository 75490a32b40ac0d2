/** The pooled grants of rules version 6 at a home, which divides each pool among its rounds and requests what they select. */
package dev.troth.core.home.grant;
