/** Signing in, and issuing tokens. */
package aloof.web.signin;
